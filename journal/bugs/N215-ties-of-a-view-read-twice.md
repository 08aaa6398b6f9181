# N215: two reads of a view chose different tied rows

Status: fixed

- **Found by** the SQL and client tester, a model.
- **Symptom.** A top-1 view joined to its own `MAX(dm)` gave `dm = 90` beside `max_dm = 30`. `THROTTLE` and `LATERAL ... LIMIT` had the same fault.
- **Cause.** Each read is planned by itself and keeps only the columns that it uses, and ties break by those columns.
- **Fix.** `TieColumns` collects the used columns of each such operator over all reads, and the query is planned again until none is added.
- **Cost.** Each read carries the columns of the others.
- **Test.** `RowLimitTest.everyReadOfAQueryChoosesTheSameTiedRow`.
