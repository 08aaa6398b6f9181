# Joins on a hot key

## Problem

A join found its candidates by key and time. On one hot key, a tolerance join or a nearest match then tests every row of the interval
for every row, although its output is linear.

## Options

| Option | Verdict |
|---|---|
| Plan `LATERAL ... LIMIT` as a join and a top-N | Not built. It emits every pair, and equal left rows would need an identity. |
| Derive a zone of the value as a further key | Not built. It doubles the right rows, and does not help an order without a radius. |
| Sort each bucket of a chunk by the value too | Chosen. Chunks are immutable, so the index is built once, on first use, and forks share it. |

The index only proposes candidates; the generated condition still decides. Values are read as doubles, with a margin for rounding.
A value whose difference can overflow, NaN, and a declination beyond 90 degrees are always candidates. `ValueIndexTest` compares with
equivalent SQL that the index does not recognize.

A nearest match walks outward from its value until it has its pairs and their ties. That bound carries over to the next chunk.

## Measurements

`OperatorScalingTest`, tolerance join, million rows per CPU second, best of 3 to 6 runs on a saturated machine:

| Rows in 100 s | One key, index | One key, no index | 100 rows per key, index | 100 rows per key, no index |
|---|---|---|---|---|
| 20,000 | 1.0 | 0.3 | 3.3 | 4.4 |
| 200,000 | 0.6 | below 0.05 | 2.3 | 2.3 |

The rate still halves at ten times the rows, because a probe visits more chunks and misses the cache.

The first version passed the test at 50,000 rows, and its semi-join with a tolerance failed at 1,000,000. Each boundary visited all
waiting left rows, and each match rebuilt their chunk. Now the new right rows probe the left chunk, and fall back to the old way
after as many candidates as that chunk has rows. Emitted rows are marked, and are dropped when they are the majority. The rates are
0.9 and 0.4 at 50,000 and 500,000 rows, the same as for the inner join.

## Known costs

- The index takes 12 bytes per row, which the memory quota counts from the end of the boundary that built it. The index of a
  reference table is shared by all lanes and, like that table, is not counted.
- A cone is indexed by declination only. An order by `ANGULAR_SEPARATION` needs a radius in the condition to use it.
- A tolerance that depends on a column, an order by any other expression, and ties are tested for each candidate.
