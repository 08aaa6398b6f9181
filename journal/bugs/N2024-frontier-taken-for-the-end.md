# N2024: Operators beside a LIMIT or VALUES took the frontier for the end of the input

Status: fixed

Found by the SELECT tester, a model. `NOT EXISTS` reported three vetoed detections while `vetoes` was 10 s behind, and an open window had the count 40 of 60.

**Cause.** An operator whose input is no continuous query ran over that input as if it had ended.

**Fix.** `CompletenessAnalysis` derives, from the extents and the time analysis, the values of a time column for which a relation has all its rows. Joins omit unmatched and
`LATERAL` rows beyond it, groupings and partitions by a window column omit the incomplete windows, and sessions, clusters, frames and temporal joins advance only to it.
The same holds at a trim limit. Two designs were rejected. One frontier for the whole statement would let an idle table cut every other one. Returning the span from each
run comes too late to filter rows that stream.

A join without a time bound, or a window over a timestamp that no time column bounds, can never be final. It uses the rows up to each table's time, which the message gives.

**Cost.** Such a statement plans its inputs once more.

**Tests.** `OneShotCompletenessTest.subqueryWithALimitYieldsOnlyFinalRows` and `groupingByAWindowOmitsTheOpenOne`.
