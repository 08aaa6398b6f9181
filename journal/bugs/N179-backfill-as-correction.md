# N179: A backfill counted as a correction

Status: fixed

Found by the source tester, a model. 101 valid held rows went to the file of rejected rows.

**Cause.** Any input that began before a failed run counted as its correction.

**Fix.** It must also have new rows or reach the held ones. Such a correction still replaces the held rows of all streams of the failed run.

**Tests.** `AgentRestartTest.aBackfillIsNoCorrectionOfAFailedRun`.
