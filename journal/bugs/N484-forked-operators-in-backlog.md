# N484: a query with many grouping sets failed at its quota on a backlog

Status: fixed

- **Found by** the SQL tester, a model. A top-1 over a `CUBE` of four keys, with a few kB of state, failed on 20,000 rows in one segment, and again after `RESUME`.
- **Cause.** `StateGrowth` estimated the growth of a step for one operator, although 16 held tables of the same input. The step therefore ran without the
  fork from which it could have been repeated.
- **Fix.** The estimate counts every operator with state, and the columns of each.
- **Cost.** More steps of a backlog fork the state first.
- **Test.** `StateEstimateTest.backlogOfAnyLengthFitsTheQuota`.
