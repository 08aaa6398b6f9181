# N461: a query that is short of CPU is reported as stalled

Status: open

- **Found by** a developer, a model, with the seeds of [C4](C4-overload-exemptions.md) and the stricter check of the status.
- **Symptom.** In `soak 9 1 --overload`, the subscriber's state is `stalled`, with a fragment named as absent, although every node and link works.
  3 of 9 seeds show it at 70% load, and at least 4 of 9 at 90%. It was not reproduced on purpose with real processes, but a saturated machine showed it in `bench faults`.
- **Cause.** Read, not traced: `StallDetector` counts a replica as unreachable after 200 to 350 ms of silence, which a slow event loop can exceed.
- **Attempts.** Neither is in the code: they do not end the bug, they change the schedule of other seeds, and no time remained to test that.
  - `RunningScan.isSilent` subtracts `getNetworkLagNanos`. Seed 4 then no longer names reachable sites, but seeds 4 and 9 still name a fragment.
  - `StallDetector` gives a replica that has reported being busy a silence timeout of half of `max_delay`. Alone, it passes neither seed.
    With both, seed 9 passes, and seed 4 has 2 violations instead of 8.
- **Test.** `OverloadSimulationTest.clusterFailsOnlyTheChecksOfKnownIssues` expects this failure.
