# Cost of the operators at ten times the rows

## Problem

Time and memory should grow no faster than the job. `OperatorScalingTest` allows 50 times the CPU for 10 times the rows, and a run
showed up to 32. That can be a logarithm, the cache, noise, or the start of a quadratic term.

## Method

The harness of `OperatorScalingTest`, with 50,000 and 500,000 rows in 100 s and a boundary every 500 rows. Times are thread CPU time,
best of 3 or more runs, so they omit garbage collection. Profiles are from JFR at 2 ms, by the innermost frame of this project; the
joins were timed while profiled. The machine has 1 MiB of L2 per thread and a shared L3, and other work kept its load average above 45.
The noise is large: ARRAY_AGG with many keys took 1,000 ns per row in one run and 272 in another.

## Figures

CPU time at 500,000 rows divided by that at 50,000. Linear is 10, n log n over a window of 5,000 to 50,000 rows is 12.7,
n log² n is 16, and quadratic is 100. Most states also grow from inside L2 to 2 to 9 MiB. The share of the cache is inferred from
the profiles; no hardware counters were read.

| Case | One key | 100 rows per key | The job allows | Profile at 500,000 rows |
|---|---|---|---|---|
| SESSION, THROTTLE, CUMULATE, RANGE, ROWS, LAG, ROLLUP, STDDEV | 2 to 11 | 6 to 12 | n | Ratios below 10 include JIT warm-up. |
| ARG_MAX | not recorded | 6 | n | |
| RANK, and RANK <= 3 | 14, 6 | 14, 14 | n log n | |
| CLUSTER, dense | 8 | 21 | n log n | Binary search 41%, union-find root 13% |
| CLUSTER, sparse | 22 | 15 | n log n | Binary search 35%, root 17%. The state is 48 KiB, so the cache does not explain 22. |
| ARRAY_AGG | 25 | 28 | n log n | One key: `TreeMap` update 70%, up from 37% |
| Tolerance join | 20 | 16 | n log n | One key: value search 36%, index sort 16%. Many: time search 43%, up from 22% |
| FULL JOIN | 21 | 34 | n log n | Many keys: time search 30%, scan for due rows 9% |
| SEMI JOIN | 14 | 22 | n | Many keys: time search 23%, up from 14% |
| SEMI JOIN, tolerance | 22 | 18 | n log n | One key: value search 29%, index sort 21% |
| ANTI JOIN | 17 to 26 | 16 to 30 | n | Scan for due rows 30% |
| Window join | 30 | 16 | n log n | One key: value search 35%, index sort 16% |
| Nearest value | 18 | 17 | n log n | One key: time search 19%, value search 14%, index sort 12% |
| Latest row | 12 | 14 | n log n | |
| Nearest in a table | 14 | 12 | n log n | |
| AS OF, by key | 10 | 19 | n | Many keys: gathering rows 24%, up from 17% |
| AS OF, tolerance | 11 | 19 | n log n | Many keys: index sort 33%, up from 18% |

State grew by at most 16 times, except for ARG_MAX with many keys: 20.05 times, which fails the test's limit of 20 at
`-Dscaling.rows=500000`. It has 54, 146, 1,100, 2,199 and 9,011 KiB at 50,000, 100,000, 500,000, 1,000,000 and 5,000,000 rows. That is
1.1 to 2.3 bytes per row, which fits capacities that double, and the last decade is 8.2 times. The limit was left unchanged.

## Tried: an index of deadlines

A left, full or anti-join scanned its whole oldest chunk, up to 32,000 rows here, at each boundary for the 500 rows that were due.
`DeadlineIndex` sorts that chunk once, for 12 bytes per row. ANTI JOIN at 500,000 rows, million rows per CPU second, alternately:

| Version | One key | 100 rows per key | State, KiB |
|---|---|---|---|
| Scan | 1.2, 1.6, 1.4 | 0.8, 1.0, 1.7 | 4,651 |
| Index | 1.5, 2.9, 1.9 | 1.1, 1.1, 1.7 | 5,026 |

With one key the ratio fell from 17-18 to 12-14. With many keys it is 19-25, within the noise of the scan. The first table is from
before this change. It was kept.

## Tried: constant expressions as tolerances

A measurement with the tolerance `0.05 / 10` unexpectedly took 17 s for 100,000 rows. `ValueBand` recognized only literals, so a radius
such as `10.0 / 3600` was quadratic. It now folds DOUBLE expressions with the lowering of the code generator, and so gets the value
that the condition uses. With `< 1.0 / 10`, one key and 50,000 rows, alternately: 643, 631 and 587 ms before; 85, 84 and 83 ms after.
For integer and decimal columns the tolerance must still be a literal.

## Still superlinear

- A stream join searches each chunk, and sorts the value index again at each merge level: n log² n where the job allows n log n.
- Merges stop at 65,536 rows to bound the pause. Beyond that, the chunks per probe grow linearly with the rows in the time bound, so
  every interval join has a quadratic term with a small coefficient. A tolerance join on one key that retains every row took
  221 ms for 100,000 rows and 10,261 ms for 1,000,000: 46 times. Its tolerance was fixed, so the pairs per row also rose, from 0.1 to 1.
- Unmatched rows still take an array of match times of the chunk's size at each boundary.
- ARRAY_AGG is n log n with a pointer per tree level. An appended buffer with one sort would avoid that, but sliding frames need
  removal from the same accumulator. Not tried.

## Still quadratic on a hot key

These test every candidate or every tie although their output is linear. One key, a time bound of 10 s:

| Form | Rows | CPU ms | Ratio | Cause |
|---|---|---|---|---|
| `LATERAL ... ORDER BY s.x DESC LIMIT 1`, 10 distinct values | 2,000 / 20,000 | 29 / 1,381 | 47 | Ties break by the other columns, and the index has only the first term. |
| `LATERAL ... ORDER BY POWER(l.x - s.x, 2) LIMIT 1` | 2,000 / 20,000 | 98 / 8,651 | 88 | The order is not an indexed form. |
| `(l.x - s.x) * (l.x - s.x) < e * e` | 5,000 / 50,000 | 8.2 / 487 | 59 | The condition is not an indexed form. |
| `ANTI JOIN ... s.x > l.x + 500` | 5,000 / 50,000 | 9.4 / 243 | 26 | A one-sided band is not indexed, so an unmatched row tests all candidates. |

Ties need an index in the full order of the tie-break, which was not tried.
