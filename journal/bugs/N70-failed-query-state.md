# N70: A restart loaded a failed query's state

Status: fixed

- **Found by** the dataflow tester, a model: after a restart, the node's quota failed a healthy query.
- **Cause.** A replica restored its checkpoint before it looked at the catalog, and kept the state while it was stopped.
- **Fix.** A stopped replica releases its state once it is saved, and restores it only to compute. It saves a peer's checkpoint without restoring it.
  If it recomputes lost output, the node's quota stops it before any running query.
- **Test.** `StoppedRecordTest.restartDoesNotLoadTheStateOfAFailedQuery`.
