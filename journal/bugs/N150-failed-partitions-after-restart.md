# N150: After a restart, replacing a query with two failed partitions left a gap

Status: fixed

- **Found by** the record tester, a model: readers got 22 of 80 rows.
- **Cause.** The fix of [N15](N15-failed-partitions.md) relied on the last stage, whose frontier is not final after a restart. The earlier failure had never reached the catalog.
- **Fix.** The earlier stages of a failed query compute up to the failure, and record a failure of their own before it.
- **Test.** `LateStatementTest.replacementAfterARestartContinuesAtThePartitionThatFailsFirst`.
