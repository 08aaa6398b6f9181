# N2030: PostgreSQL forms that were accepted with another meaning

Status: fixed

Found by reading the drivers' sources, and reproduced by the SELECT tester, both models. `name ~~ 'J05' || '%'` matched nothing, `'a_b' LIKE 'a\_b'` was false, 200 ms buckets of `EXTRACT(EPOCH ...)` merged, and `PGTZ` was ignored.

**Cause.** The translator put `ESCAPE` after the first token of the pattern, and only for `~~`. It did not translate the epoch, and the start-up parameters were discarded.

**Fix.** `ESCAPE` follows the whole pattern of `LIKE` and `~~`. `~` is not translated if its left operand is more than a column. The epoch is a `DECIMAL` with microseconds. A time zone other than UTC in
`PGTZ` or `options` refuses the connection.

The JDBC driver always sends the zone of its JVM, so refusing that one would lock out most of its users. Its parameters carry their offsets. A quotient is a `DOUBLE`, as in PostgreSQL up to
version 13, so a row exactly on the edge of a 0.2 s bucket can round into the previous one.

**Tests.** `PostgresProtocolTest.patternsAndEpochsHaveTheMeaningOfPostgres` and `refusesSettingsThatItCannotHonor`; `test_time_zone_of_the_environment_is_refused`.
