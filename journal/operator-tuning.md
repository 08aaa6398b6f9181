# Tuning the operators

## Problem

`peer-comparison.md` found the engine far ahead of Flink and Jet on A to D, but behind Jet on NEXMark q8 and hardly ahead on
q11. The 200 Sky Watch queries allocated 3.5 KB per input tuple, and their CPU time sets the length of a correction.

## Set-up

The machine was a 32-thread AMD EPYC VM at a load average of 50 to 170, so absolute times are inflated and two runs of one
build differ by up to 30%. Variants in one table row ran at the same time. Only differences above about 15% mean much.

Sky Watch figures come from a throwaway harness that does what a cluster does, without I/O: 18 s of traffic, one scan per query
and region, and every batch between steps encoded and decoded. A digest of all results was equal in every variant. Cells are ms
of CPU per second of traffic, as scans / stages. *Backlog* has a boundary every 3 s, as a correction has, and *live* one every
50 ms. *C1* is the quick compiler alone, which crowded local clusters use, and *C2* is the default. The other figures are ns per
tuple of one `bench peers` trial, decoding included; A to D had the narrow input.

## Profile

It was flat. In backlog scans under C2, the filter's copy took 16%, filter kernels 15%, key lookups 11%, exact sums 10% and
maxima 6%. In the stages, splitting a batch by pane copied every column again. So there was no single fix.

## Changes

Each row adds to the one above. The backlog figures are for `site_cluster`, `beam_health`, `sky_hotspot` and `brightest`.

| Change | Backlog, C2 | Backlog, C1 |
|---|---|---|
| Packed integers: a loop per width, bulk copies, constant columns found by `Arrays.equals` | 432 / 175 to 419 / 172 | 947 / 369 to 936 / 331 |
| Row selections: blocks of 4,096 rows, panes split without a copy, ids in scratch arrays, direct keys looked up before any is inserted | 443 / 174 to 409 / 136 | 930 / 334 to 832 / 257 |
| A filter hands its selection to the aggregation (`SelectionReader`) | to 337 / 128 | to 758 / 260 |
| Sum and maximum loops without calls (10 `beam_health` scans, median of 6) | 64 to 58 | 124 to 106 |

The second row is one change of interface, and its parts were not measured separately.

| Change | Measured on | Before | After |
|---|---|---|---|
| A selective threshold is evaluated once per batch and thread (`ThresholdCache`) | Scans of the six selective families, backlog, C2 | 76, 61 | 56, 54 |
| | The same, C1 | 137, 157 | 100, 107 |
| | The same, live, C1 | 230, 235 | 179, 183 |
| An OR gets the thresholds that all its alternatives imply | `rfi_veto` scans, backlog, C2 | 19, 17 | 7, 8 |
| A BIGINT key is hashed as one word; slots carry a hash tag | q5 | 71, 73 | 48, 56 |
| | q11 | 215, 246 | 190, 212 |
| Aggregates emit a pane whole instead of in chunks that are concatenated again | q8 | 242, 242 | 191, 217 |
| | A, bytes allocated | 82 | 60 |
| Both sides of a self-join share one state | `pair_coincidence` stages, live, C2 | 28, 30 | 21, 21 |
| | C | 45, 52 | 44, 50 |
| A join chunk is sorted by a counting sort on time, then by insertion | C | 44, 50 | 37, 44 |
| Sessions close in one walk over their links | q11 | 207 | 181 |
| Sessions are aggregated as their rows arrive (see below) | q11 | 186 | 79, 106 |
| Strings are decoded with `Arrays.copyOfRange`, which skips the zeroing | q8 | 158, 166, 217 | 137, 149, 158 |
| | q2 | 15.8, 16.1, 16.2 | 16.8, 17.5, 17.7 |

Only partial aggregates are emitted whole in the end. Windows are still chunked, because the limit on computed text is per batch.

All 200 queries, before and after everything:

| | C2 | C1 | Bytes per tuple |
|---|---|---|---|
| Backlog | 561 / 251 to 373 / 160 | 1,164 / 472 to 851 / 351 | 3,455 to 2,544 |
| Live | 729 / 234 to 638 / 222 | 1,331 / 428 to 1,200 / 439 | 2,748 to 2,500 |

Live input gains little, and within the noise: its batches are small, and each finds its query's objects and tables out of the
cache. It also pays in memory. The peak state of one region's scans rose from 11 to 16 MiB, because the buffer for deferred rows
is now kept and reused.

## Sessions

Small changes left q11 level with Jet: every row was kept, linked, and fetched from memory again 10 s later, and each distinct
`window_end` got a table of its own. The obstacle to aggregating at once was that accumulators can export only all their groups.
But a session that closes has had no row for a whole gap. So one export per gap holds the final state of every session that closes
before the next, and rebuilding the table from that export also frees the closed ones. `SessionAggregateOperator` does this with the
existing accumulators, and allocates 145 instead of 442 bytes per tuple, of which decoding takes 109. It applies if the aggregates
read plain columns and each session is one group. Other queries still keep their rows.

## What failed

- **A maximum without a branch,** by sign arithmetic. Under C2 the `beam_health` scans took 71 ms against 58 with `Math.max`, and
  C1 showed no difference.
- **Implied thresholds after the OR.** There they rejected nothing, so the adaptive filter never moved them forward: 22, 26 ms
  against 16, 15 without them.
- **Sizing the output lists of sessions.** fastutil's `size(n)` reallocates exactly, so q11 allocated 693 instead of 444 bytes
  per tuple.
- **Hashing all strings of a block before the lookups,** to overlap the cache misses: q8 took 158, 166, 217 against 162, 177, 204.
  Stored hashes and a presized dictionary gained nothing there either (222, 224 to 242, 242). They remain, since growth no longer
  reads the strings again.
- **Larger inlining limits for C1** (`C1MaxInlineSize=80`, `C1InlineStackLimit=40`): 768, 762 against 860, 800 in the scans, and
  nothing in the stages. Not adopted.
- **No deferring of small batches.** It helps one query that has the cache to itself, and hurts many:

| Deferred rows per group | A | B | E | 30 `sky_hotspot` scans, live, C2 |
|---|---|---|---|---|
| 0 | 27, 27 | 14, 15 | 1,132, 1,570 | 212 to 241 |
| 1 | 26, 32 | 18, 19 | 875, 1,005 | 148 to 184 |
| 2 (chosen) | 26, 39 | 16, 23 | 842, 1,068 | 124 to 152 |
| 3 | 31, 37 | 17, 21 | 791, 1,234 | 130 to 165 |

These four rows had the nine-column input.

## The distance to the roofline

The hand-written loops know the key's range, keep a group's state in one cache line, add doubles inexactly and have one phase.
In A's profile, exact sums take 19% and maxima 16%, both mostly as the cache miss on their own array; ids take 15%; and about a
third is per group: exporting the partial state, merging it, and building the results. In B, whose table fits the cache, the
exact sum alone takes more than the loop's whole update.

Not tried, in order of the expected gain:

- One generated loop per aggregation over interleaved state. Every accumulator would need a second, generated implementation.
- Aggregating once for queries that differ only in a threshold, as the 20 `beam_health` queries do. Scans would no longer be
  independent state machines.
- The Vector API. It is an incubator module, and has intrinsics only in C2.

## Allocation

Filters, projections, window aggregates and top-N allocate per batch and per group, and `SteadyStateAllocationTest` checks that
they allocate nothing per input row. Decoding allocates the columns of each batch. Joins, sessions and `OVER` allocate arrays in
proportion to their input, mostly because a fork shares their rows as immutable batches. So does every emitted row, and every selected or
computed string. None of these creates an object per row.
