# N120: A row of another site blocked the spool

Status: fixed

Found by the client tester, a model. An agent with a site token failed at every restart.

**Cause.** The row joined a shared segment, which the spool kept after FORBIDDEN.

**Fix.** The table's description has the sites of the caller's token, and a row of another site is a bad row. A spool that already
has such a segment still needs a token that permits it.

**Tests.** `SpooledRowsTest.aRowOfASiteThatTheTokenLacksIsABadRow`.
