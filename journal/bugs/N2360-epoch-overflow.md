# N2360: Epoch milliseconds were NULL over PostgreSQL

Status: fixed

Found by the clients tester, a model, in the fix of [N2030](N2030-postgres-dialect-wrong-values.md). `EXTRACT(EPOCH FROM ts) * 1000` and a `SUM` of epochs overflowed. No release had it.

**Cause.** The epoch was a `DECIMAL` of 18 digits, whose arithmetic stays within 18.

**Fix.** It has 26 digits, so results have up to 38. A `DOUBLE` would make a cast of the milliseconds to `BIGINT` one too small.

**Tests.** `PostgresProtocolTest.patternsAndEpochsHaveTheMeaningOfPostgres`.
