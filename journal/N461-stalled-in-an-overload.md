# N461: a query that is short of CPU is reported as stalled

Status: open

- **Found by** a developer, a model, with the seeds of [C4](C4-overload-exemptions.md) and the stricter check of the status.
- **Symptom.** In `soak 9 1 --overload`, the subscriber's state is `stalled`, with a fragment named as absent, although every node and link works.
  3 of 9 seeds show it at 70% load, and at least 4 of 9 at 90%. It was not reproduced on purpose with real processes, but a saturated machine showed it in `bench faults`.
- **Cause.** Read, not traced: `StallDetector` counts a replica as unreachable after 200 to 350 ms of silence, which a slow event loop can exceed.
- **Failed attempt.** A silence timeout of half of `max_delay` for replicas that have reported being busy. Seeds 4 and 9 still failed.
  Most remaining reports name all sites and no fragment, so they come from the scans. `RunningScan.isSilent` is the next suspect: it does not subtract the event loop's lag.
- **Tests.** Three tests of `OverloadSimulationTest` are expected to fail.
