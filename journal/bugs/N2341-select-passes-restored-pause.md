# N2341: After a restore, `SELECT` passed a stream whose `RESUME` was lost

Status: fixed

Found by the operator tester, a model. `NOT EXISTS` returned 20 of 20 vetoed rows, and called the table complete.

**Cause.** `SELECT` did not wait for any paused stream, also not for one with a restore time.

**Fix.** That of [N2022](N2022-select-skips-resumed-stream.md): such a stream counts as active.

**Test.** `LaggingRecordTest.streamIsNotReportedAsPausedWhileItHasARestoreTime`.
