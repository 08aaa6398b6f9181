# N930: `stable` while all sources submit old input

Status: open

- **Symptom.** After a pause of all sources, the state is `stable` as soon as each submits input again, although that input is old and more of it waits outside the source, as in a file or a topic.
- **Cause.** An origin is the moment at which the application submits a boundary. The remainder of [N941](N941-stable-status-at-a-cold-start.md): segments from a spool have no origin, but these are new to the source.
- **Not built.** Comparing event time with a wall clock would report the replay of an archive as `correcting` for ever. An agent could mark what it reads while its file or topic has more, which needs a flag in the source's interface.
- **Test.** `UnknownInputTest.oldInputThatAllSourcesSubmitAtTheLivePaceIsNotCurrent` is expected to fail.
