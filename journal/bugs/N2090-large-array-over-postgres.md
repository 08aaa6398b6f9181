# N2090: Two large arrays over PostgreSQL stopped the node

Status: fixed

Found by the SELECT tester, a model. Two sessions each selected one array of 21 MB.

**Cause.** The array became Java objects, then text, then bytes, outside any budget. The statement also released its reservation before the client had read its last row.

**Fix.** A row of over 64 KiB is measured and then streamed, one element at a time. A large row stays reserved until the client asks for the next batch.

**Cost.** Such a row is encoded twice.

**Tests.** `SelectProcessTest.largeArraysOverPostgresStayWithinTheBudget`; `PostgresProtocolTest.largeRowHasItsValues`.
