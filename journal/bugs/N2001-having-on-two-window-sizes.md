# N2001: a join of two tumbling sizes with a HAVING each has wrong rows

Status: fixed

- **Found by** the runtime tester, a model.
- **Symptom.** Without a fault, a 1 s `TUMBLE` joined with a 10 s one of the same table, keys and calls had 23 rows instead of 134. `run` and `SELECT` agreed with the record.
- **Cause.** Both paths share one PARTIAL aggregate with panes of the greatest common divisor. `GroupCondition` took the `HAVING` of every tumbling FINAL phase as a condition on those panes, so the scan dropped panes that the longer window needed. The random queries had no `HAVING` with a lower bound.
- **Fix.** A `HAVING` counts only if its window has the size of the pane. Any other window needs all groups.
- **Cost.** The scan of such a query aggregates every group.
- **Tests.** `having_on_two_window_sizes` in `QueryResultTest`. `RandomQueryTest.queriesThatReadOneTableSeveralTimesMatchDuckDb` draws such queries, and 2 of its 220 fail without the fix.
