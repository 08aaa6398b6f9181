# Forks, skipped groups and shared scans

## Problem

A head group runs a whole query family on one node with 256 MiB and the quick compiler, in up to five lanes (N833). The 200 queries
took 0.8 to 1.1 cores per chain, allocated 669 MB/s and held 163 MiB. `sky_hotspot` had 80 MiB in open panes, not the 44 that placement assumed.

## Forks and checkpoints

- A fork already shared sealed panes and join chunks, but was charged for the panes. The real copy was a checkpoint and restore by
  which a lane got a program of its own. It was needless: compiled programs have no mutable state that two threads cannot share.
- `Pipeline.fork` only counts the holders of the operators. The first holder to run copies their tables, on its own thread.
  That covers every operator, which copy-on-write per table would not have.
- `StateFootprint` lists the immutable parts by identity, so that they can be counted once.
- A checkpoint is encoded from a fork outside the event loop, and refers to the panes' arrays instead of copying them.

## Options for sharing

| Option | Verdict |
|---|---|
| A planner rule that merges a family into one operator | Rejected on paper. Lanes, cursors and failures are per query, so a member that forks, lags or fails would need its part of the state split off. |
| Step only at the end of a pane, so that scans have no state | Rejected on paper. All work would fall on the latency, and 2 s of decoded rows exceed the decoder's memory. |
| Attach results to the instance of an input batch (`BatchMemo`) | Chosen. Nothing registers, live steps and replay jobs need no interface, and a query that drifts away only loses speed. |

| Class | Rule | When it gives up |
|---|---|---|
| `DeferredAggregateOperator` | Retain a tumbling window's rows with 16-bit key hashes, and aggregate only the keys that may pass `HAVING` | Rows take over 128 bytes per group or a quarter of the quota, or most were needed |
| `RetainedBatch` | Each scan copies its rows until the copies equal the batch, which then replaces them | |
| `SealedStates` | A state short of the cutoff is decoded only if another pane of the window passes for its key. The cache of merged blocks is then not built. | Many keys pass |
| `SharedAggregation` | Aggregate the rows that pass all filters once. Scans learn the common filter from those that they meet. | Under half of the rows pass, or under 3 per group |
| `TopNPruner` | Summarize a batch once, and drop the rows behind all thresholds before the filter | A partition has no threshold |

## Measurements

`QueryBenchmark '' 1 250` with `-XX:+UseSerialGC -Xmn112m -XX:TieredStopAtLevel=1`: ms of CPU per second of traffic for one chain, without collections. The variants ran
side by side three times on a busy machine. All had the same digest. *Unshared* gives each query its own instance of each batch, and so shows skipping alone.
The loops are throwaway, one per query, with dense arrays, inexact sums, and no window merge or output.

| Family | Before | Unshared | Shared | Hand-written loops | Peak MiB: before, unshared, shared |
|---|---|---|---|---|---|
| `beam_health` | 293, 360, 275 | 208, 286, 234 | 70, 95, 82 | 59 | 80, 56, 56 |
| `sky_hotspot` | 330, 405, 319 | 146, 199, 166 | 46, 66, 57 | 169 | 80, 39, 15 |
| `site_cluster` | 79, 98, 74 | 17, 23, 19 | 17, 22, 19 | | 1, 0.2, 0.2 |
| `brightest` | 60, 76, 57 | 55, 74, 63 | 16, 20, 18 | 11 | 0.3 |
| All 200 | 867, 1,073, 827 | 525, 718, 593 | 247, 335, 291 | | 163, 98, 74 |
| Allocation, MB/s | 669 | 296 | 180 | | |

Single runs: with C2, 510 fell to 171. With steps of 50 ms, 1,077 fell to 572, and with steps of 1 s, 782 to 241.

The rules alone gave 454 at 250 ms. One bundle of further changes, not measured separately, gave 300. Their shares of the profile before it:

| Cost | Share | Change |
|---|---|---|
| The backup of a large step exported and merged each table | 10% | Arrays are cloned, and only the columns that a scan reads count as its input |
| The low part of exact sums: `Long.reverse` and `Math.ulp` have no intrinsic in C1 | 8% | A table and a mask |
| Every query scanned the retained rows for its cutoff | 5% | The weakest cutoff's rows are kept |
| `transient_alert` retained rows for a filter that most groups pass | Its scans rose from 32 to 47 ms | A backoff |

## Costs and wrong guesses

- `DeferredRows` is gone, because it doubled the open panes. Workload E, whose 25 large tables have no `HAVING`, now takes 0.86 to 1.48 times
  as long, with a median of 1.2 in six pairs of runs; failed attempts to share are a part of that. A, B, D, q5 and q7 took 0.85 to 1.2 times as long.
- The decoder holds batches weakly. A collection between two queries' steps gave them different instances, so sharing depended on the
  collector. `WeakBatch` keeps the memo.
- A row filter without a branch took about 3.6 ns per row in C1. Collecting 64 results in a word before storing any took about 2.5.

## Sealing a scan's pane without merging it

The stage of a hopping window imported each pane of its scan into a table, and exported it again to seal it. A stage has one scan over all
regions, so that merged nothing. It now seals the input if a step has one batch with whole panes in order, and merges any other input as before.

`QueryBenchmark beam_health 2 STEP` with C1, second pass, before and after. The digests are equal. Each is one run on a busy machine, so only the bytes
are reliable. The scan did not change, and its times show the noise.

| Step | Scan, ms/s | Stage, ms/s | Allocation, MB/s | State, MiB |
|---|---|---|---|---|
| 250 ms | 46.5, 52.7 | 33.0, 29.5 | 73.4, 61.7 | 56.0, 56.0 |
| 1,000 ms | 26.4, 31.5 | 26.8, 26.8 | 53.9, 42.2 | 50.7, 50.7 |

The guess that this merge was much of the stage's time was wrong: the times show no gain beyond the noise.

Sealing also copied the dependent states, and encoded them into a buffer of their decoded size. Pooled arrays and a buffer of half that size took the allocation
at steps of 1,000 ms from 42.2 to 34.8 MB/s. That run had 35.5 ms/s in the scan and 29.1 in the stage.

Before that second change, a profile of all 200 queries at 250 ms (333 ms/s and 170 MB/s, with the warm-up) was flat: no call path had over 5% of the time or 5.5% of the allocation.
Among the largest allocations were the backup of a large step (about 7%), decoding dependent states (6%) and the copies of deferred rows (6%).

## Candidate rows and joined selections

`QueryBenchmark '' 2 STEP SLICE` with C1, in ms per second of traffic for all 200 queries. *Before* also lacks [sealed job output](sealed-job-output.md), which saves about 20. The variants
ran side by side on a shared machine, whose speed varied by 1.5 times; the last run at 400 ms was disturbed. Jobs' steps ignore the windows, as those of 400 ms do.

| Step, slice | Before | After | `sky_hotspot` scan | `transient_alert` scan | MB/s allocated | Estimated MiB |
|---|---|---|---|---|---|---|
| 250, 5,000 | 254, 243, 241 | 195, 190, 194 | 49, 47, 46 to 26, 26, 27 | 25, 24, 23 to 16, 15, 15 | 179 to 140 | 72 to 74 |
| 400, 2,000 | 254, 243, 254 | 200, 179, 254 | 68, 62, 68 to 34, 29, 41 | 23, 23, 24 to 16, 14, 20 | 192 to 145 | 77 to 83 |

The target of 170 is missed. The results and the stages' checkpoints have the same bytes. The guess that the distinct count was the cost of `sky_hotspot` was wrong: it took 5% of that family.

| Cost | Change | Gain, from single runs side by side |
|---|---|---|
| Each of 30 scans copied its rows of a batch until the batch replaced the copies. Key hashes took two multiplications and a `long[]`. | A batch is retained whole if the last step's was, and as many scans held that. A hash has one multiplication. | Together, `sky_hotspot` 55 to 43 and 18.5 to 8.6 MB/s; `site_cluster` 15.7 to 13.6 |
| Each scan tested the hash of every retained row, and read its candidates from cold memory | `CandidateRows`: the first scan copies the rows of the keys that may pass any filter, and stricter scans narrow that copy | `sky_hotspot` 57 to 37, for 7 MB/s more |
| A selective scan passed about 10 rows per source and pane through all its operators. C1 has no intrinsic for `Math.floor`, which took 2% of that family. | `SelectionBuffer`, and a cast for small positive values | `transient_alert` scan 26 to 15 |
| The top-N summary kept 12 bytes per row | It keeps a minimum per 32 rows | `brightest` 8.5 to 4.1 MB/s, and no time |

The estimate of the state rose because the first scan of a step is charged for the whole batch until the others hold it.

These failed:

- Copying candidates only if they were under a quarter of the rows. A few cells with a third of all rows pass the weak thresholds, so there was hardly a copy.
- A maximum without a branch, and scanning small join chunks instead of sorting their deadlines. Neither gained more than the noise.
- Joining selections that the consumer reads in place, and emitting them after larger ones. That changed the order of the rows in checkpoints.

Two allocations that led the profile of a real storm followed. A step of a window aggregate that ends no pane no longer copies its state merely because its input is large: the `beam_health` scans
fell from 43.3 to 31.9 MB/s at steps of 250 ms. Dependent states are gathered without a `long[]` copy: their stages fell from 18.4 to 15.6 MB/s live, and from 6.2 to 5.5 in a replay.
All 200 queries then took 184, 196 and 189 ms at 250 ms, beside 248, 260 and 246 before, and allocated 129 MB/s.

What remains is flat: no call path has over 4%. `transient_alert` takes about 35 in seven stages, a fifth of that for encoding and hashing their output. The `beam_health` scans take about 45, and the
interval joins' stages 25, of which sorting rows into chunks is a quarter.

## Not built

**Shared closed panes.** The deltas of `beam_health` are not sparse. 23,400 rows a second fall between its filters, on 3,000 keys. Of 1,575,000 stored
states, 85% differ from the common one and 47% are distinct. Computed from those counts, its 51 MiB would become 24 with perfect deduplication, about 28 with packed
deltas, and 30 to 43 with the common pane and the other rows. Each needs a registry of panes, and sharing again after every restore.
A checkpoint must then refer to the common pane and the delta. If it expanded them, the copies for a standby would restore the full size during a correction.
A query's quota must still count its whole panes, or dropping one query could fail another.

**One join with the weakest bounds.** All four join families take about 40 ms/s live and 26 in a replay. A join has state between batches, so a memo cannot share it.
