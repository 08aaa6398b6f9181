# N200: A dropped query kept running if its replacement had a later start

Status: fixed

- **Found by** the operations tester, a model: `DROP QUERY` succeeded, but the query delivered rows that were sent 10 s later.
- **Cause.** The fix of N151 let a replaced version run on to its boundary, which an explicit `start` can put arbitrarily far ahead.
- **Fix.** The drop stops every version. A replaced one drains to the latest event time of its tables at a fence, or to its boundary if that is earlier.
  If no later version has output, subscribers are told that the query was dropped, not that the record has a gap.
- **Cost.** Such a drop commits a fence. While a partition of the tables cannot commit, the end of the record stays undecided and subscribers wait.
- **Tests.** `DropQueryTest.dropStopsAQueryWhoseReplacementStartsLater` and `LateStatementTest.dropStopsAQueryWhoseReplacementHasALaterStart`. `subscriberReadsUpToThePendingBoundaryOfADroppedQuery` guards the fix of N151.
