# N12: A restart deleted the record of a query that failed before its first checkpoint

Status: fixed

- **Found by** the dataflow tester, a model: after a rolling restart, subscribers got 0 of 100 delivered rows.
- **Cause.** A failed replica synced its output but wrote no checkpoint, and recovery deleted a directory without one.
- **Fix.** Recovery deletes nothing. A stopped replica also saves the end of its output in `stopped-output`, so that a damaged block
  counts as damage and not as the end. A failure can reach the catalog before that sync, so a replica that may have lost output
  computes up to the failure again.
- **Tests.** `StoppedRecordTest.recordOfAQueryThatFailedBeforeItsFirstCheckpointSurvivesARestart` and
  `recordOfAFailedQueryIsRecomputedAfterEveryReplicaHasLostIt`.
