# N930: `stable` while all sources submit old input

Status: open; no fix is possible without a new declaration by the source

- **Symptom.** After a pause of all sources, the state is `stable` as soon as each submits input again, although that input is old and more of it waits outside the source, as in a file or a topic.
- **Cause.** An origin is the moment at which the application submits a boundary. The remainder of [N941](N941-stable-status-at-a-cold-start.md): segments from a spool have no origin, but these are new to the source.
- **Why no rule can tell.** In one run, live sources pause for 17 s and then submit their backlog at the live pace. In another, their clocks are set back by 17 s, or they replay an archive and pause for 17 s.
  The calls and their times are equal. The second run must become `stable`, since its output is current and no wall clock may matter; the first would have to stay `correcting`. That also rules out comparing the progress of event time with that of the origins.
- **Not built.** An agent knows whether its file or topic has more. It cannot just withhold the origin, since that input would then start no deadline, and `ingest FILE` beside an absent stream would give no tentative rows.
  A separate mark would pass through the source's interface, the ingest log, the input protocol, the lanes and the feed, and would not cover programs.
- **Test.** `UnknownInputTest.oldInputThatAllSourcesSubmitAtTheLivePaceIsNotCurrent` is expected to fail.
