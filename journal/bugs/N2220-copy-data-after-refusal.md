# N2220: Data after a refused COPY left the next query unanswered

Status: fixed

Found by a model that read the protocol specification.

**Cause.** CopyData and CopyDone were errors, which made the session skip messages until a Sync.

**Fix.** They are dropped, as the protocol requires. A simple query also closes the unnamed portal.

**Tests.** `PostgresFuzzTest.dataAfterARefusedCopyIsDropped`.
