# K34: busy fragments miss their deadlines

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** Output is late, or comes only with the correction.
- **Cause.** A consumer waits for a busy producer, and an expensive tentative lane is discarded during a correction. See [late-is-not-absent](../late-is-not-absent.md) and
  [long-lookbacks](../long-lookbacks.md).
- **Failed attempt.** Consumers did not wait for a busy producer. The test's worst lag fell only from 17.4 s to 14.4 s, against a bound of 3 s. Its cluster has
  210% of its capacity as load, so only more throughput, or discarding reachable input, could meet the bound. The change was not adopted.
- **Test.** `OverloadLatenessTest.busyFragmentsMeetTheirDeadlines`, which is expected to fail.
