# Expression code generation

## Problem

Sky Watch has 200 queries, and nearly all of them filter every tuple that they read: tens of millions of predicate
evaluations per second. They start together, in JVMs that are already under load, so the time until the code is compiled
matters as much as its final speed. A failed evaluation must yield NULL, also in a column that the planner typed NOT NULL.

## Design

- An expression is lowered to calls of static Java methods plus NULL logic. The functions are ordinary Java, which the JIT
  compiler inlines. The bytecode emitter knows six control operations and no SQL function.
- NULL is a jump, not a flag. A kernel has one variant that tests NULL flags and one that does not. The choice is made per
  batch from the data, because the declared type cannot be trusted after a failed evaluation.
- A failure is a checked exception without a stack trace. The `throws` clause tells the emitter which calls need a handler.
- Each conjunct is a loop of its own over a selection vector. Constants and column indexes are arguments of the loop, so
  `snr > 8` and `dm > 30` are one class. An IN list is one argument.
- A filter observes its pass rates, orders its cheap conjuncts by cost per rejected row, and picks a loop with or without a
  branch. Conjuncts that can fail keep their written order and run after the cheap ones, so a guard still prevents errors.

## Measurements

Thread CPU time per input row, on a 32-core AMD EPYC VM that other builds were using (load average 15 to 32), with JDK 25
and Serial GC. The input is `SkyWatchTraffic` with seed 7, in batches of one region and 50 ms (about 1,600 rows). The plans
were built by hand in a throwaway harness. Each cell gives three JVM runs, each the median of nine passes. The variants of a
table ran at the same time. Runs of one variant differ by up to a factor of 2, so only larger differences mean anything.

### Branch or no branch

Nanoseconds per row for `snr > x`, without copying the selected rows.

| Pass rate | With a branch | Branch-free |
|---|---|---|
| 0.2% | 1.04, 0.95, 0.86 | 1.01, 1.67, 1.46 |
| 2% | 1.31, 1.22, 1.17 | 0.95, 1.66, 1.46 |
| 4% | 1.53, 1.47, 1.37 | 0.94, 1.65, 1.47 |
| 10% | 2.59, 2.51, 2.29 | 0.94, 1.67, 1.47 |
| 25% | 5.66, 5.45, 5.09 | 0.93, 1.67, 1.48 |
| 50% | 9.91, 9.57, 9.06 | 0.95, 1.66, 1.46 |

The curves cross near 4%, which is the threshold in `AdaptiveFilter`. The branch-free loop computes its increment from
the sign bit of a difference, so it does not depend on the JIT compiler choosing a conditional move.

### Whole filters

Nanoseconds per row through a pipeline with one Calc, including the copy of the selected rows.

| Filter (pass rate) | Adaptive (chosen) | Always a branch | Always branch-free | Adaptive, written order |
|---|---|---|---|---|
| `site_cluster` (26%) | 5.4, 4.4, 5.8 | 8.7, 13.7, 12.9 | 5.6, 6.0, 6.1 | 4.4, 6.8, 7.7 |
| `beam_health` (97%) | 8.1, 7.3, 8.9 | 5.0, 10.7, 9.6 | 7.6, 7.7, 8.9 | 4.8, 7.3, 9.3 |
| `sky_hotspot` (23%) | 3.8, 3.5, 4.1 | 8.9, 12.8, 12.3 | 4.3, 4.1, 4.7 | 2.5, 3.5, 4.7 |
| `pair_coincidence` (1.2%) | 1.0, 0.9, 1.1 | 0.7, 1.3, 1.2 | 1.8, 1.8, 1.8 | 0.8, 0.8, 1.1 |
| `rfi_veto`, right side (0.5%) | 1.7, 1.2, 1.8 | 0.9, 1.4, 1.2 | 1.8, 1.8, 1.9 | 1.2, 1.2, 1.9 |
| `rfi_veto`, left side (0.01%) | 0.6, 0.4, 0.7 | 0.4, 0.8, 0.7 | 1.5, 1.5, 1.6 | 0.4, 0.4, 0.6 |

Neither fixed choice is good everywhere: a branch costs 3 times as much on `sky_hotspot`, and no branch costs over twice as
much on the most selective filter. Reordering was expected to help here and shows no measurable gain, because these queries
already name a selective conjunct first. It is kept because it takes a third to a half off `cone_coincidence`
(`interval-join.md`).

### Sharing classes

Milliseconds to compile a two-conjunct filter and run one batch, in a new JVM.

| | With the cache | A class per conjunct |
|---|---|---|
| First query | 168, 162, 219 | 150, 122, 233 |
| Next query, with one new shape | 4.3, 4.7, 5.7 | 6.9, 4.3, 7.2 |
| 40 more that differ in constants | 41, 39, 59 | 115, 85, 158 |

This excludes the JIT compilations that sharing saves. The first query pays for loading the engine and the class file
library. Kernels were at first generated on first use, which would have charged that time to the first batch; now the
compiler generates the plain variant of each.

## What failed, and what is left

- With a high pass rate, the copy dominates: `beam_health` spends about 1 ns per row on the predicate and 7 on copying five
  columns. Copying runs of consecutive rows with `System.arraycopy` gave 8.4, 10.4 and 6.6 ns against 8.1, 7.3 and 8.8, and a
  4 MiB young generation gave 9.3, 8.7 and 7.9. Neither is a gain, so neither is kept. Removing the copy needs a selection
  vector in `Batch`, which every operator would have to read. The copy now goes to reused arrays if no consumer retains it.
- A selective filter costs 0.4 to 1.1 ns per row, or 7 to 20 GB/s of one column. SIMD or one scan of `snr` for all queries
  would be the next step. `operator-tuning.md` later shared the scan, and removed the copy before an aggregation.

## All 200 queries

    java -XX:+UseSerialGC -Xms2g -Xmx2g -Xmn80m -cp <lab and its dependencies> \
        org.australis.lab.operator.QueryBenchmark

This runs the planner's output for 30 s of traffic with seed 1: scans and stages, one replica, one thread, no I/O. The cells
are milliseconds of CPU per second of traffic, in three passes of one JVM. The first pass includes the warm-up.
The load average was about 30.

| Family | Queries | CPU |
|---|---|---|
| `sky_hotspot` | 30 | 254, 221, 235 |
| `beam_health` | 20 | 263, 219, 238 |
| `site_cluster` | 24 | 77, 66, 72 |
| `transient_alert` | 30 | 73, 60, 66 |
| `pair_coincidence` | 40 | 45, 39, 43 |
| `brightest` | 15 | 46, 37, 40 |
| `rfi_veto` | 15 | 26, 22, 24 |
| `cone_coincidence` | 16 | 20, 18, 19 |
| `counterpart` | 5 | 6.3, 5.2, 5.5 |
| `burst_session` | 5 | 6.5, 4.1, 3.8 |
| Total | 200 | 816, 691, 745 |

The four join families take 12% of the total, filters included. The two large aggregation families take 63%. Without
the changes under "Cache misses and allocation" in `window-aggregation.md`, a run at the same time took 1,105, 895 and
1,092.
