# N2380: A `DROP QUERY` that was repeated during the hold ended the record at the backup

Status: fixed

Found by the tester of the fixes, a model, who followed the manual. The record had 10 of 100 delivered rows for good.

**Cause.** That of [N2342](N2342-repeated-pause-abandons-lost-span.md): the held cluster accepts no input, so the drain ended at the restored frontier.

**Fix.** During the hold, a drop without `PURGE` is refused, with the order to follow. The manual also says to give a repeated `CREATE QUERY` its original `start`.

**Test.** `RestoreTimeTest.queryKeepsRunningDuringTheHoldUnlessItIsPurged`.
