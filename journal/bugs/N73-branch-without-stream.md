# N73: a branch that matched no stream blocked all stable output

Status: fixed

**Found by** the SQL tester, a model. `site = 1 UNION ALL site = 2` stayed tentative until site 2 had a stream.

**Cause.** Any scan without a stream held its stage at the start.

**Fix.** Such a scan is empty, and its first stream starts where the query's other streams limit it (N1). A query still waits
while it matches no stream at all, or while one of its tables has none, so that tables can be set up and loaded one after the
other.

**Failed attempt.** The first fix let a stream start early because its query was still waiting, while a concurrent statement on
another table ended that wait. `soak --streams` found the lost rows in 1 of 333 seeds. The transaction now requires those tables
to be unchanged.

**Cost.** The first stream of such a branch can no longer start before the query's stable frontier.

**Tests.** `StreamMembershipTest.branchWithoutAStreamIsEmptyUntilItsFirstStreamStarts` and
`firstStreamOfAQueryLimitsAConcurrentStreamOfItsOtherTable`.
