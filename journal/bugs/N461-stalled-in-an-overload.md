# N461: a query that is short of CPU is reported as stalled

Status: open, narrowed

- **Found by** a developer, a model, with the seeds of [C4](C4-overload-exemptions.md) and the stricter check of the status.
- **Symptom.** In `soak 9 1 --overload`, the subscriber's state is `stalled`, with a fragment named as absent, although every node and link works.
  3 of 9 seeds show it at 70% load, and at least 4 of 9 at 90%. It was not reproduced on purpose with real processes, but a saturated machine showed it in `bench faults`.
- **Cause.** Read, not traced: `StallDetector` counts a replica as unreachable after 200 to 350 ms of silence, which a slow event loop can exceed.
- **Attempts.** Neither is in the code: they do not end the bug, they change the schedule of other seeds, and no time remained to test that.
  - `RunningScan.isSilent` subtracts `getNetworkLagNanos`. Seed 4 then no longer names reachable sites, but seeds 4 and 9 still name a fragment.
  - `StallDetector` gives a replica that has reported being busy a silence timeout of half of `max_delay`. Alone, it passes neither seed.
    With both, seed 9 passes, and seed 4 has 2 violations instead of 8.
- **Traced cause**, after [three changes](../late-tentative-work.md#false-stalls). The subscriber of an eight-stage query says `stalled` after `max_delay` without output or an announcement of newer input.
  When all nodes slow down at once, the head announced only once its input led its output by a second, and each stage passed that on at its next poll, up to 250 ms later. It arrived too late.
- **Fix.** A stage passes an announcement on when it arrives, and announces a lead of 375 ms if `max_delay` is 3 s. The first change alone passed seed 9 at 90%, but not seed 107.
- **Rejected.** Trusting a responsive replica without a timeout: its report of a real stall can take longer than `max_delay`, as `QueryStatusTest.subscriberReportsAStallByItself` shows.
- **Cost.** More status messages while a stage is late; about 1% of the WAN traffic in two seeds.
- **Remaining.** If the announcement itself needs `max_delay` to cross the chain, the subscriber cannot tell the overload from a stall.
  Of eleven further seeds, 115 still has the wrong status; it was not traced.
- **Test.** `OverloadSimulationTest` with seed 107 at 70%, and the seeds 7 and 9 at 90%. `OverloadKnownIssuesTest.coldStartOfLongChainsRepeatsNoSpanAndIsNoStall` runs seed 115 and is expected to fail.

**One cause on heads.** A replica reported itself absent while any step of its foremost lane outlasted `max_delay`, including a replay step whose thread of low priority only waited for a core.
Such steps no longer count. Seed 3 at 150% had the wrong status before that change and not after it, but its schedule changed too.

**Why the present messages do not suffice.** Seed 115 was traced at a600b865. The subscriber's last news arrives at 21.9 s, it says `stalled` at 24.9 s, and output resumes at 29.7 s. No replica reports a stall.
The announcement of the input of 18.1 s leaves the head at 19.9 s, and reaches the subscriber from one of its replicas at 31.5 s. At 24.9 s, the head itself has announced only the input of 20.0 s.

Take a second run, in which all sources are cut off at 21.8 s. Promise 5 requires `stalled` within `max_delay`, by 24.9 s. No stage has seen input of that time by then, so the subscriber gets the same messages in both runs,
also with a direct session to the head. Any rule that avoids the false `stalled` in the first run therefore misses the bound in the second.

A tester, a model, found that this is no proof for other messages. The ingest members have later input only in the first run, so a subscriber that asked them could tell the runs apart.
And the docs permit `correcting` while a replica reports newer input, which a direct session to the head would give in both runs. Neither was built.
