# K20: only a full disk slows a source

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** A lasting overload fills the disks.
- **Cause.** `SourceGateway` throttles only backlog sessions.
- **Fix.** Not attempted.
- **Test.** `OverloadLatenessTest.lastingOverloadSlowsTheSources`, which is expected to fail.
