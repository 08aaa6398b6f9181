# K38: a redo starts again when its replica fails

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** A standby replica's subscriber waited 300 s.
- **Cause.** The standby copies state only at the end of the redo. See [one-redo-per-fragment](one-redo-per-fragment.md).
- **Fix.** Not attempted.
- **Test.** `OverloadLatenessTest.correctionContinuesWhereItsReplicaFailed`, which is expected to fail.
