# N115: Rows were read but not spooled during a split

Status: fixed

Found by the client tester, a model. A SIGTERM lost all 1,000 rows that had left the pipe.

**Cause.** Reading began before a blocking request for the stream's status.

**Fix.** Named streams are resumed before reading begins. For streams that rows name, `StreamResolver` fetches the status in the
background while the rows are spooled.

**Costs and limits.** No stream of the run advances until that status arrives, as before.

**Tests.** `SourceOutageTest.rowsAreSpooledWhileTheirStreamHasNoStatus`.
