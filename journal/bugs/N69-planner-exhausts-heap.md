# N69: short statements exhausted the planner's heap

Status: fixed

**Found** by the SQL tester, a model: 26 nested `SELECT *, *`, and a list of 20,000 values under a `CUBE` of six keys.

**Cause.** The limits counted tokens and operators, but stars, views and grouping sets multiply columns and expressions.

**Fix.** A select list or `FROM` clause has at most 8,192 columns. Binding and planning each count the terms that they create, up to 500,000.
The plan's JSON is measured without being stored. Each excess gets `limit_exceeded`.

A report that 230 `OVER` frames overflow the stack was not reproduced: 100 to 297 `RANGE` frames ran on a cluster, and 230 and 297 `RANGE` and `ROWS` frames in
`australis run`.

**Test.** `PlanSizeTest`.
