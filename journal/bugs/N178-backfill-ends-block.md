# N178: A backfill committed an incomplete block

Status: fixed

Found by the source tester, a model. The record had 50 of the block's 100 rows.

**Cause.** Any input with a row ended an earlier run's block.

**Fix.** Only input with a row at or after its stream's boundary does.

**Tests.** `AgentRestartTest.aBackfillDoesNotEndTheBlockOfAnEarlierRun`.
