# N180: A restart failed after one stream was closed

Status: fixed

Found by the source tester, a model. Each restart exited with a conflict.

**Cause.** The closed stream had a segment of its own, to which N114's fix does not apply.

**Fix.** A stream's status has `rowsEnd`. Live input that has an open stream moves the later rows of a closed one to the file of abandoned rows.

**Tests.** `AgentRestartTest.aRestartAbandonsTheNewRowsOfAClosedStream`.
