# One budget for the quotas of a node

## Problem

The quotas of a node added up to over twice its heap, and several holders were bounded only per feed, per table or per replica (K23).
A node of 256 MiB has an old generation of 184 MiB. One process on three shared cores, before and after:

| Load | Before | After |
|---|---|---|
| 600 filters, each with 110 kB of output every 0.3 s | `OutOfMemoryError` | Exact; 77 MiB live, of which 58 are counted |
| 100 aggregations whose windows of 6 MB close at once | `OutOfMemoryError` | All complete |
| 48 tables with segments of 4 MB | 68 to 99 MiB after full collections | 45 to 60 MiB |
| Three states of 17 MB with tentative lanes, 60 filters and idle readers, on saturated cores | With only the first part of the budget, 3 of 5 runs exited: three checkpoints and a fork overlapped. | 5 of 5 pass |

## Options

| Option | Verdict |
|---|---|
| Smaller fixed quotas that add up | It would fail queries that run today, although few nodes use two quotas fully. |
| Shed load by the heap's occupancy after a full collection | It includes softly reachable caches, stays stale until the next full collection, and differs between runs. |
| Count by holder, and let each have what holders of a higher priority leave | Chosen. Each keeps its quota, so a node below two thirds of its heap behaves as before. |

A holder looks up its limit where it already decided whether to grow, so there are no callbacks between threads. Only lasting holders, such
as the catalog, lower the limit of stable state: a query must not fail for good because of a passing burst or a reader.

## What heap dumps added

The first version counted what the code was known to retain, and a burst still ended the node.

| Found | Change |
|---|---|
| The output of scans, in steps that waited for the slot of large steps: 117 MB | No step begins while those that have begun hold too much. |
| Forks and encodings of concurrent checkpoints | They are counted, and large ones use the slot of large steps. So does the first step after a fork, which makes the copy. |

A wrong guess came first: that workers returned results faster than the event loop took them. The dump showed otherwise. The bound on those
results stays, since the queue can hold 100 steps.

## The 240 MiB after a collection

Each storm reported 240 or 241 MiB after a collection on some node. That is the whole usable heap. When the old generation is full of garbage,
a young collection fails and logs `220M->241M`, and the full collection that follows logs `241M->69M`. In the logs of a ten-minute storm on 300 nodes,
no full collection left over 135 MiB. The benchmark now reports `max_heap_after_full_gc_mib`.

## Cost in a storm

Alternating 30 s storms on 36 nodes of 256 MiB, with seed 52001, on 32 idle cores. The later build also has other fixes of the runtime. No node of any run shed memory.

| Build | Gate and promises | Correction, s | Healthy cores | Most live data, MiB | CPU of the whole run, s |
|---|---|---|---|---|---|
| 4b3b05bc, before | Passed twice; one verification exceeded the run's timeout | 8.4; 10.1 | 6.4; 6.9 | 111; 92; 96 | 1,779; 1,828; 1,935 |
| 6fa036b3, after | Passed three times | 9.3; 9.4; 10.3 | 6.8; 6.6; 7.0 | 89; 95; 97 | 1,923; 1,984; 1,936 |

## Limits of this design

- The minimums of the holders and the copies of one large step are outside the budget. They fit the last third of the heap in the runs above, which is no proof. They did not fit [a small heap](bugs/N2947-aggregations-overshoot-a-small-heap.md), which now has lower quotas.
- The summaries of the chunks of ingest logs are not counted, and the newest index of each log has a minimum; see [N2945](bugs/N2945-indexes-of-many-ingest-logs.md).
- The sizes of the catalog, a stream and a replica are constants.
- Softly reachable blocks cause full collections: 271 in the second run above.
