# N2902: `stable` for too long if a subscriber is cut off before its query's first output

Status: open

- **Found by** a developer, a model, with a soak of splits, seed 97120044. No time remained for a fix.
- **Symptom.** A query starts at 10.9 s, during a region split. The subscriber loses its last replica at 12.5 s, before the first tentative output. It is `stable` until 15.3 s, when it is 4.4 s behind.
- **Cause.** Without output, `StallDetector` has no origin, and measures `max_delay` from the last answer of a replica. The announced origins do not say whether that input is after the query's start.
- **Not attempted.** A replica could announce the origin of the first input beyond its output.
- **Test.** `WrongStatusSimulationTest.subscriberThatIsCutOffBeforeItsFirstOutputIsNotStable` is expected to fail.
