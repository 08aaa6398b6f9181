# N385: A replacement lost the rows of a window over a shifted time

Status: fixed

- **Found by** the SQL tester, a model: 25 of 200 rows of a query with a temporal join were absent, with no error. Windows that were joined `AS OF` a later time were lost too.
- **Cause.** The fix of [N14](N14-unbounded-replacement.md) counted the size of a window without aggregation, but not how far its time column lags the result time. The plan lacked that offset.
- **Fix.** The planner derives `QueryPlan.startDuration` from the offsets of every operator. Only a new plan needs it, so the comparison with a stored plan ignores it.
- **Failed attempt.** Adding only that window's offset. The 954th generated query then showed that a column which is ahead of its result time was not counted either, in any operator.
- **Test.** `StartDurationTest` runs random chains of the operators over shifted times from random starts. `OutdatedPlanTest.planThatLacksOnlyItsStartDurationIsKept`.
