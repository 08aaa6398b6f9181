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
- **What remains** after [three changes](../late-tentative-work.md#false-stalls). In `soak 107 1 --overload 70 --triggers COLD_START`, all nodes slow to an eighth at once. The subscriber of an eight-stage query
  then gets no news for `max_delay` after its last timely output.
- **Test.** `OverloadSimulationTest` requires the right status in its seeds. `OverloadKnownIssuesTest.reachableQueryIsNotStalledInAColdStart` runs seed 107 and is expected to fail.

**One cause on heads.** A replica reported itself absent while any step of its foremost lane outlasted `max_delay`, including a replay step whose thread of low priority only waited for a core.
Such steps no longer count. Seed 3 at 150% had the wrong status before that change and not after it, but its schedule changed too.
