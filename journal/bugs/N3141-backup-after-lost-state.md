# N3141: `backup` deleted the last copy of a record whose replicas had lost their disks

Status: fixed

- **Found by** the tester of the operator's tools, a model. A query with an unbounded lookback had failed, and the restored record had 0 of 9,000 rows.
- **Cause.** Only the gaps before the captured replica's own end were compared with the previous backup, on the assumption that it computes the rest again. An empty replica has no end.
- **Fix.** If the replica's checkpoint is before its retained input, or that of a producer is, or its version is released, the rest of the version's span is compared too.
  The replica's failure is no criterion, because of [N3143](N3143-backup-of-just-started-empty-replicas.md). A comparison for all replicas would refuse one that merely lags.
- **Cost.** That directory accepts no backup until the query is purged; use another one.
- **Tests.** `BackupAttemptTest.queryThatHasLostItsStateDoesNotReplaceItsBackup` and `FileVerifierTest.laterOutputOfThePreviousBackupIsKeptIfTheReplicaCannotComputeIt`.
