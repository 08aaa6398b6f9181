# N123: A restart truncated `--rejects`

Status: fixed

Found by the client tester, a model. The first run's late row was gone.

**Cause.** Only sockets and topics appended.

**Fix.** All live input appends.

**Costs and limits.** Repeated input repeats its lines.

**Tests.** `SpooledRowsTest.aRestartKeepsTheRejectsOfStandardInput`.
