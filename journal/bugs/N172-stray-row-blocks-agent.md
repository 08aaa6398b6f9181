# N172: A stray row blocked a listener

Status: fixed

Found by the source tester, a model. 145 of 186 rows of its own stream were lost.

**Cause.** The agent waited for the lock of a row's stream, even before it had checked the row.

**Fix.** Only accepted rows wait for a lock. A socket that has a stream rejects the rows of another run's stream. Other input still waits, as does a socket for its first stream.

**Tests.** `AgentRestartTest.aSocketRejectsTheRowOfAStreamThatAnotherRunHasLocked`.
