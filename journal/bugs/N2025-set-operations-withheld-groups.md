# N2025: Set operations omitted rows of their inputs

Status: fixed

Found by the SELECT tester, a model. With an open stream, `SELECT FLOOR(ts TO DAY), beam` intersected with itself had 0 of 3 rows.

**Cause.** A set operation is a grouping, which ran as a continuous one and so withheld the groups that were open at the frontier. `ROLLUP`, `CUBE` and the distinct values of an `IN` subquery had the same fault.

**Fix.** These groupings are marked `emitsOpenGroups`. The planner refuses one that can have an open group, and the runner advances it behind its input and then to the end, so it still holds only the open groups.

**Tests.** `OneShotCompletenessTest.setOperationCoversAllRowsBeforeTheFrontier`.
