# N165: PAUSE reported a closed stream as paused

Status: fixed

**Found by** a developer, a model, by reading.

**Cause.** The reply repeated the requested state, although closed streams are left as they are.

**Fix.** Each primary returns the closed streams. The reply names them as closed, and a site's count omits them.

**Test.** `StreamStateStatementTest.pauseReportsAClosedStreamAsClosed`.
