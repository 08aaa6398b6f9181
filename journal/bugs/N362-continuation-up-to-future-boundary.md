# N362: A failed query with a scheduled version had no tentative output after its replacement

Status: fixed

- **Found by** the tester of the fixes, a model: while one site was silent, subscribers got 0 of the other's 15 rows, in the state `stable`.
- **Cause.** The statement gave the whole span up to the future boundary to a [continuation](N253-failed-replaced-version.md), which delivers only stable rows.
- **Fix.** It cancels the scheduled versions first, so the continuation ends at the fence. A statement whose `start` is after the failed span does not continue it.
- **Test.** `ScheduledVersionTest.failedQueryWithAScheduledVersionHasTentativeOutputAfterItsReplacement`.
