# N3301: `backup` refused a completely recomputed record that has a lookback

Status: fixed

- **Found by** the tester of backups, a model. It is no regression.
- **Symptom.** Every replica of a dropped or replaced version with a lookback loses its disk, and the record is recomputed with all rows. Each backup to the earlier directory then fails with "the previous backup has those rows".
- **Cause.** A record's log begins one lookback before `computeRecordStart()`. That prefix has no readable rows and is not recomputed, but `FileVerifier.findLostSpans` compared from `retainedFrom`.
- **Fix.** For the last stage, the comparison begins at the later of `retainedFrom` and `computeRecordStart()`, as the replica's own search for damage does.
- **Tests.** `BackupAttemptTest.recomputedRecordWithALookbackReplacesItsBackup` and `FileVerifierTest.outputBeforeTheStartOfTheRecordIsNotCompared`.
