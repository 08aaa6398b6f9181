# N2140: A cancel request to an idle session failed its next statement

Status: fixed

Found by reading the drivers' sources, and reproduced by the SELECT tester, both models. It happened whenever psycopg left a `stream()` early.

**Cause.** The cancellation of the next statement was created at ReadyForQuery.

**Fix.** It is created again at the first message after that.

**Tests.** `PostgresProtocolTest.cancellationOfAnIdleSessionHasNoEffect`.
