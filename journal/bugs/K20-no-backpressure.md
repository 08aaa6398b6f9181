# K20: only a full disk slows a source

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** A lasting overload fills the disks.
- **Cause.** `SourceGateway` throttles only backlog sessions.
- **Tried, and not kept.** The primary deferred live segments while its node's `ReplayGate` was closed. In four seeds at 150%, 0.94 to 0.99 of the input was still
  acknowledged, against a limit of 0.73. A fix needs a rate from the slowest stage's progress that leaves out splits and failed queries.
- **Test.** `OverloadLatenessTest.lastingOverloadSlowsTheSources`, which is expected to fail.
