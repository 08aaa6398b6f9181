# N431: After the upgrade, a row that the earlier release had skipped failed every start

Status: fixed

Found by the operator tester, a model. `--follow --max-lag --on-error skip` exited with "other rows are already committed".

**Cause.** Earlier releases did not store which rows the clock had rejected, so the restart admitted such a row.

**Fix.** With `--on-error skip`, a followed file skips the committed spans of an earlier release, as `--resume` does.

**Cost.** Those spans are not compared.

**Test.** `UpgradedAgentTest.aRowThatTheClockOfAnEarlierReleaseHasRejectedIsNoConflict`.
