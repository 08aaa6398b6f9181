# N171: An unknown stream stopped the spooling

Status: fixed

Found by the source tester, a model. In an outage, 1 of 1,001 rows of a pipe reached the spool.

**Cause.** N39's fix listed the streams without a timeout, within the conversion of a chunk.

**Fix.** The request runs in the background. A pipe or socket waits for it for 3 s, once per outage.

**Cost.** Until the cluster answers, the rows of a stream that the agent has not yet listed are bad rows.

**Tests.** `SourceOutageTest.aRowOfAnUnknownStreamDoesNotStopTheSpoolingOfAPipe`.
