# N2088: A UNION ALL of many records stopped the node

Status: fixed

Found by the SELECT tester, a model. `COUNT(*)` over 20 records of 20 MB ended in an `OutOfMemoryError`.

**Cause.** Each reader had its own window of a sixteenth of the heap, or a twelfth for a table, and no quota counted it.

**Fix.** The readers of one part share one window. A record is fetched ahead only if its segments fit that share. What the readers hold beyond one quota counts against the quota of the statement.

**Cost.** Such a statement makes more and smaller fetches.

**Tests.** `OneShotQueryTest.bufferedInputOfManyReadersCountsAgainstTheQuota`.
