# K34: busy fragments miss their deadlines

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** Output is late, or comes only with the correction.
- **Cause.** A consumer waits for a busy producer, and an expensive tentative lane is discarded during a correction. See [late-is-not-absent](late-is-not-absent.md) and
  [long-lookbacks](long-lookbacks.md).
- **Fix.** Not attempted.
- **Test.** `OverloadLatenessTest.busyFragmentsMeetTheirDeadlines`, which is expected to fail.
