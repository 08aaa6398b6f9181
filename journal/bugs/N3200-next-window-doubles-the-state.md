# N3200: the first rows of a window failed a query that fits its quota

Status: fixed

- **Found by** the fixer of [N2947](N2947-aggregations-overshoot-a-small-heap.md), a model, in the code, and then on real nodes with the default heap.
- **Symptom.** A `TUMBLE` with 280,000 groups per window holds 21 MB, at a quota of 32 MB. A segment that spanned the end of the window failed it for good with 42 MB of state.
- **Cause.** A new pane was sized for the groups of the previous one, which was still open. The step expected little growth from its few rows, so it had no backup from which to repeat itself.
- **Fix.** A pane starts empty if the open ones take over a quarter of the quota.
- **Cost.** Such a pane grows by doubling.
- **Test.** `TableResizeTest.firstRowOfTheNextWindowDoesNotDoubleALargeState`.
