# N173: A restart rejected its committed rows

Status: fixed

Found by the source tester, a model. After a restore, the record had 0 of 100 rows.

**Cause.** A run stored the time of a first row that it then rejected. The next run began at the second row, and so counted as a continuation.

**Fix.** A run stores its first accepted row.

**Tests.** `AgentRestartTest.aRejectedFirstRowDoesNotMakeARepetitionAContinuation`.
