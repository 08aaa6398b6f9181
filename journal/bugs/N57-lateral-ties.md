# N57: `LATERAL` broke ties by unused columns

Status: fixed

- **Found by** the SQL tester, a model.
- **Symptom.** Of two reference rows at equal distance, the one with the smaller `id` won, although the query did not use `id`.
- **Cause.** The operator compares all right columns, and a lookup table is not pruned. Versioned tables had the same fault.
- **Fix.** The planner appends the used columns to the order.
- **Cost.** Each candidate pair holds those columns twice.
- **Test.** `RowLimitTest.lateralBreaksTiesByUsedColumns`.
