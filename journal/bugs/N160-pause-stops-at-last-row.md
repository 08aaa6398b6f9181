# N160: a paused stream stopped at the last row of its query

Status: fixed

**Found by** the tester of the ingest fixes, a model. With the other table closed, 0 of 10 alerts of an anti-join became stable.

**Cause.** With no active stream in the query, the fix of N71 filled only past the last row. A result time can be later.

**Fix.** The stream is filled to the latest time of the query's other tables, as it is within one table.

**Rejected.** Filling one lookback past the last row: a short pause of a query's only stream would abandon a whole window.

**Test.** `PausedStreamTest.streamFollowsTheLastBoundaryOfAnInputThatIsNotActive`.
