# A forked table is read once

## Problem

Promise 5 says that a tentative row is a true result for some subset of the input. One query counted a table directly and as a sum of
per-beam counts, joined the counts and kept the windows in which they differ. During a split it emitted the counts 20 and 30. Each path
had its own scan and stages, which lacked different spans and sites.

The first guess was that only `staged`, `scattered` and `parallelism` cause it, since the fused plan passed on real processes. In simulation the fused plan
fails too: its two scans are two feeds, which fail over separately.

## Which plans are affected

An operator *combines* an input if one output row can depend on several rows of it, or on the absence of one. Aggregates, top-N, `OVER`, sessions,
clusters and throttles do. So does the right side of a left, anti, `LIMIT` or temporal join, and both sides of a self-join.

| Shape | Safe | Reason |
|---|---|---|
| Different tables on the paths | yes | A subset of each table is a subset of the input. |
| Inner and semi self-joins of rows, not combined later | yes | They are monotonic, so each row is in the result over all input. |
| A union of paths from one table, not combined later: `ROLLUP`, `FULL JOIN` of two tables | yes | Each row comes from one branch, and is true for that branch's subset. A join to another table keeps that, if the union is its left or only matching side. |
| A self-join that is not monotonic, or has such an input | no | It compares two subsets. A veto that lacks a row lets that same row pass. |
| A monotonic self-join that is combined later | no | Reads of 2 and 3 rows give 6 pairs, and no subset has that count. |
| A union of paths from one table that is combined later | no | The paths rejoin at the combining operator, not at the union. The branches give one row different result times, so a stage after the union can lack one copy only. |
| Partitions of a stage, not combined later | yes | Each row comes from one partition. |
| Combined partitions, on keys that each table row has one value of | yes | The partitions read disjoint input, and the union of their subsets is a subset. |
| Combined partitions, on other keys, such as a count | no | Two partitions read different versions of one row, and both count it. |

The last row was not in the first design. It was found while writing this table: `SELECT DISTINCT ts, cell, mask` over an aggregate, counted per cell, gave 2
in 8 of 8 simulated runs with `parallelism = 3`.

The analysis is conservative. It does not prove that two filters are disjoint, or that a computed key determines another.

## Options

| Option | Verdict |
|---|---|
| Compare the paths' labels of missing input at the join | Labels per span and site are too coarse, and a mismatch leaves nothing to emit. |
| One node fixes each span's absent sites for a whole chain | A change of protocol, and a further round trip. It remains the answer to the open case below. |
| Fuse every query that reads a table twice | Ends the eight stages of `transient_alert`, which forks after a stage. |
| One scan with a tagged union of partial aggregates | Wrong if panes differ, or one path has raw rows: the copies of a row have different result times, and a gap in the feed drops one. |
| One port for each fork, and one fragment from there to the rejoin | Chosen. The runtime and the plan format are unchanged, since several leaves of a stage could already read one port. |

`Forks` finds the rejoins. `Rejoin` cuts below each at the largest subtrees through which all paths from their tables lead; those may be other steps.
`ForkRewriter` gives the paths from a table one filter and projection. `ForkConstraints` limits partition keys.

A table that is both a stream and the versions of a temporal join has one scan too. It begins at the table's first row, as versions do, and sets deadlines, as a stream does.

## Keeping the partial aggregates

A stateless common scan sends raw rows. `SharedPanes` instead computes one partial aggregate with the finest keys and panes, so that each input row is in exactly one output row.
Each path's `FINAL` phase selects its states and merges them by its own keys. The first version required equal filters. The second row below showed that this was too narrow, so a
filter is now a further key.

Rows that leave one region's scans, for 322,894 Sky Watch detections in 10 s and windows of 1 s:

| Query | Two or three scans | Equal filters only | Filters as keys |
|---|---|---|---|
| Total count, joined to the count per stream | 2,510 | 2,500 | 2,500 |
| Total count, joined to the count with `snr > 10` | 20 | 322,894 | 20 |
| Maximum over `ROLLUP (site, stream_id)` | 2,560 | 2,500 | 2,500 |

Keys that are not nested could multiply the groups beyond a scan's memory quota, so such paths still get raw rows. So does a fork with a top-N or raw rows on one path.

The plans of all 200 Sky Watch queries are unchanged: their self-joins already shared one input. The cookbook's `interference_veto` and `full_alert` had the defect.
They now have one scan of `hits`, and `full_alert` has six stages instead of eight.

## Tests

| Test | Before |
|---|---|
| `ForkAndRejoinTest` | Tentative rows with unequal columns, such as `[8195, 67117059]`, for both joins and the union under all three option sets. Its temporal join passed. |
| `RandomForkTest` | 37 of 100 random queries, such as `IntervalJoin reads table a through the ports [0, 1]`. |
| `ForkPlanTest` | New; it pins the steps of each shape, and compares their rows with DuckDB. |

The templates of `ForkAndRejoinTest` are not in `QueryTemplate`, because a further constant changes the queries of every seed.

## Still open

Overlapping windows, frames and join intervals also copy a row, into several result times. A later stage can read those spans from different versions of its producer, or lack one, and
then combine them. With `staged` or `scattered`, the counts of a `CUMULATE` window decreased within one window in 2 of 8 simulated runs. `transient_alert` has this shape between its stages.
The planner could prevent it only by fusing nearly every chain. It needs one version for each span of a chain, which is the runtime's task.
