# N361: A retention deleted a version whose continuation was unfinished

Status: fixed

- **Found by** the developer of the fix of [N360](N360-cancelled-version-deletes-record.md), a model, who checked every deletion of a version.
- **Cause.** A later version is not trimmed while an earlier one holds input. A [continued](N253-failed-replaced-version.md) version holds none, so it was deleted with its
  continuation, whose rows no subscriber had got. After a restart, its own retention also counted back from its boundary, and trimmed rows that were not computed yet.
- **Fix.** An unfinished continuation stands for its version (`QueryEntry.listProducers`), and suspends that version's retention.
- **Tests.** `ContinuedVersionTest.retentionOfALaterVersionWaitsForTheContinuation` and `UnfinishedVersionTest.retentionOfARestartedVersionWaitsForItsContinuation`.
