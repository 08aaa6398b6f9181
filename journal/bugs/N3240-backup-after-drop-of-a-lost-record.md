# N3240: after the drop of a query whose replicas had lost their disks, `backup` deleted its record

Status: fixed

- **Found by** the tester of the record's fixes, a model. The restored record had 0 of 9,000 rows.
- **Cause.** The fix of [N3141](N3141-backup-after-lost-state.md) compared a dropped version only up to its stored end, which the drain had taken from the empty replicas.
- **Fix.** The comparison ends only at the version's boundary.
- **Cost.** Each backup also reads the previous copy of each dropped record.
- **Test.** The last case of `BackupAttemptTest.queryThatHasLostItsStateDoesNotReplaceItsBackup`.
