# N2005: A table's retention counted from its fastest region

Status: fixed

Found by the storage tester, a model. With one region at day 40 and another at day 2, a new query had 6,662 of 23,040 rows within a retention of 7 days.

**Cause.** Each partition computed the horizon from its own streams, and any of them could raise the table's one trim limit.

**Fix.** Before a member raises the limit, it asks every partition for its committed frontiers, and counts back from the slowest listed stream. Any member's answer is a lower bound.
The transaction requires an unchanged list of streams. A limit per partition was rejected: a query over all regions could still start only at the highest one.

**Cost.** One call per partition and attempt, at most every 15 s for each member that has an expired chunk. A silent site or a cut-off region now suspends the trimming of its whole
table until it returns or is paused, as it already did for every table that a query reads in all regions.

**Remains.** A stream that is created after trimming has begun cannot lower the limit.

**Test.** `HistoryRetentionTest.retentionCountsFromTheSlowestStreamOfAnyRegion`. Four tests of `LateStatementTest` used the bug to get a limit beyond a backlog, and now set that limit themselves.
