# N3301: `backup` refuses a completely recomputed record that has a lookback

Status: open

- **Found by** the tester of backups, a model. It is no regression.
- **Symptom.** Every replica of a dropped or replaced version with a lookback loses its disk, and the record is recomputed with all rows. Each backup to the earlier directory then fails with "the previous backup has those rows".
- **Cause.** A record's log begins one lookback before `computeRecordStart()`. That prefix has no readable rows and is not recomputed, but `FileVerifier.findLostSpans` compares from `retainedFrom`.
- **Proposed fix, not tried.** For the last stage, compare from the later of `retainedFrom` and `computeRecordStart()`.
- **Workaround.** Use a new directory.
- **Test.** `BackupAttemptTest.recomputedRecordWithALookbackReplacesItsBackup` is expected to fail.
