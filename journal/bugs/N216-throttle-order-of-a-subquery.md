# N216: `THROTTLE` refused `ORDER BY` after a subquery

Status: fixed

- **Found by** the SQL and client tester, a model.
- **Symptom.** Without `PARTITION BY`, the query was refused because "ORDER BY and LIMIT would wait for the end of the stream".
- **Cause.** The parser attaches `ORDER BY` to the subquery, and reads the later arguments as its terms.
- **Fix.** `TableArguments` divides those terms at `DESCRIPTOR`. Several partition keys before `ORDER BY` still need the parentheses of standard SQL.
- **Test.** `RowLimitTest.throttleOrdersASubqueryWithoutPartitions`.
