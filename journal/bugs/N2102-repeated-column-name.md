# N2102: A repeated column name blocked the HTTP API

Status: fixed

Found by the SELECT tester, a model. `SELECT x, x, ...` with 8,192 items, once per processor, also stopped HTTP ingest.

**Cause.** Numbering the names took cubic time, on a virtual thread.

**Fix.** Each name keeps its next suffix, and a set has the reserved names. The names are the same as before.

**Tests.** `OneShotQueryTest.repeatedNamesAreNumberedInLinearTime`.
