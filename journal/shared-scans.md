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

## Not built

**Shared closed panes.** The deltas of `beam_health` are not sparse. 23,400 rows a second fall between its filters, on 3,000 keys. Of 1,575,000 stored
states, 85% differ from the common one and 47% are distinct. Computed from those counts, its 51 MiB would become 24 with perfect deduplication, about 28 with packed
deltas, and 30 to 43 with the common pane and the other rows. Each needs a registry of panes, and sharing again after every restore.

**One join with the weakest bounds.** All four join families take about 40 ms/s live and 26 in a replay. A join has state between batches, so a memo cannot share it.
