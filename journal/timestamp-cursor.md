# The cursor, and the order of rows

## Problem

Replicas cut their output into different segments. A consumer must resume, deduplicate and switch replicas anyway.

## Options

| Option | Verdict |
|---|---|
| Sequence numbers | Replicas would have to agree on segment edges, or count rows through every operator. Live data could not overtake backlog. |
| Timestamps | Chosen. All rows of one timestamp are one unit. |

## What building it showed

- Giving a window the result time `end - 1 ns` makes every operator's output frontier equal its input frontier. Deadlines
  can then compare the boundaries of any two inputs, however many windows lie before them. See
  [result-time.md](result-time.md).
- One class, `Feed`, serves as output log, input spool and subscriber buffer, because merging a segment is the same span
  operation everywhere. Failover between stage replicas needed no code: a consumer takes both copies.
- The starting design had the SUnion sort each bucket. Exact sums and ties that break by value already make the operators
  independent of order, so only the subscriber sorts: about 7,000 rows/s instead of 400,000 per scan. The sorting variant
  was not built. The operator harness shuffles its input to keep this true.
- The cost is real in one case: a join of 5,000 by 5,000 rows at one timestamp cannot be cut, and fails its query at the
  memory quota.
