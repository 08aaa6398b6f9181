# Clustering detections in time and value

## Problem

`CLUSTER` must give the same clusters for any row order and batch edges, end clusters under continuous interference, and not compare
all pairs: the MeerTRAP sample has 1,336 rows in one 10 ms bin.

## The maximum duration

| Option | Verdict |
|---|---|
| Cut at epoch-aligned multiples of the duration | Not built. The lookback is finite, but it splits a 5 ms burst that straddles a multiple. |
| A cluster takes no row from its first time plus the duration on | Chosen. A cut depends on the previous one, so the lookback is unbounded, as for a session. |

A counter as `cluster_id` would depend on the start and on partitioning, so the id is a hash of the first row.

## The neighbor search

Two rows that are both within one gap of now, and within the tolerance on the same side of a value, are already linked. A new row
therefore needs only its nearest neighbor on each side. Million rows per CPU second at 100,000 / 1,000,000 rows, from
`OperatorScalingTest`. The versions were not timed alternately, and other work saturated the machine.

| Index | Dense, one key | Dense, 100 rows per key | Sparse, one key |
|---|---|---|---|
| `TreeMap` per key | 0.7 / 0.4 | 1.1 / 0.4 | not measured |
| Also remove rows that lie between two later linked rows | 1.8 / 3.1 | 1.7 / 0.4 | 1.5 / 0.9 |
| Also sorted blocks of primitives (`ValueIndex`) | 1.7 / 4.1 | 1.1 / 0.6 | 1.4 / 0.9 |

The blocks were built because one run with 10,000 `TreeMap`s took over 50 times as long as at a tenth of the size. The guess that
they would be several times faster was wrong: their gain is within the noise.

Two mistakes were in the scaling test. With a fixed tolerance, ten times the density makes clusters percolate, so the open rows
grew over 20 times; the tolerance now shrinks with the density. State sampled only after a boundary omitted the pending batch, and
compared a table that had just been compacted with one that had not.
