# N116: A stream resumed from a stale status

Status: fixed

Found by the client tester, a model. After a backfill, the agent exited with a conflict and 50 of 104 rows were lost.

**Cause.** The statuses of the run's start were cached.

**Fix.** They are fetched again when the run takes a stream.

**Costs and limits.** A status request per chunk with new streams.

**Tests.** `SpooledRowsTest.aStreamContinuesAfterWhatAnotherSourceHasSentSinceTheStart`.
