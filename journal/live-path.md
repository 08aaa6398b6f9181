# The live path of a node with many heads

## Problem

With the first heads, a 30 s storm on 36 nodes with 256 MiB did not recover ([N833](bugs/N833-heads-do-not-recover-from-a-storm.md)). The simulated storm passed.
Profiles showed little but garbage collection. The causes were found in GC logs, in heap dumps, and above all in a trace of every fork and step of a few queries.

## Causes and changes

| Finding | Change |
|---|---|
| Even when healthy, the node of `sky_hotspot` had two full collections per second. A cache of decoded rows (16 MB) and each scan's buffered lookback (21 MB) overflowed the survivor space of 22 MB. | Decoded rows are held weakly. Rows are released when every lane has passed them. |
| Each message of a member cost work per scan, and woke every head within 20 ms. | `ReaderGroup`: scans of equal streams share frontiers, coverage and reads, and wake when the slowest partition advances. Each head has its own tick. |
| Heads cut their steps at different times, so operators could share neither work nor retained rows. | Steps of windowed queries end on a grid. A partition's rows in one cell are one batch for all lanes. |
| A lane that began to read backlog copied its whole state through a checkpoint, on the event loop. | Deleted: forks never shared mutable state. |
| Beside a replay, recent rows had 7 MB, or 0.8 s of `beam_health`'s input. The spill files refused writes while the backlog congested the disk. Live rows were evicted before the foremost lane had read them. | `SpillMemory`: direct memory instead of files. |
| A worker slot was granted again only on the event loop. With turns of 50 ms, a node ran about 40 steps/s of the 180 that it needed. | Short steps share a queue that the workers drain themselves. |
| Regions end at different times, and each left a blocked lane that fetched backlog after healing. Members then announced their last 5 s as live, and each region caused a fork. | A blocked lane next to its predecessor ends. After an outage, expired input is backlog, and the rest is due together. |
| No lane was forked for overdue input if the stable lane was within 15 s, although that read backlog at low priority. `HealingWorkTest` found it. | Such a lane is forked too. |
| After healing, live input on the WAN doubled for 20 s. Substitutes sent for 8 s because of one hole, and a slow reader took its own delay for that of the members. | A filled hole needs no substitute. The thresholds grow with the reader's own delay. |
| `CatchUpMonitor` paused the live lanes of 60 s windows while their stable lanes only waited for fetches. | It counts only periods in which the stable lane had input. |
| With `--query-regions`, a node's one union had the rows of `beam_health` and the columns of the joins, and every join filtered all rows. | One union per set of constrained columns. Healthy WAN fell from 122 to 91 MB/s. |

## Figures

Storms of 20 to 30 s on 22 shared cores, one run each, mostly with a profiler. The machine was busy with other work, and other parts changed between the runs, as noted.
So only the orders of magnitude are results.

| State | Late or missing rows | Most full collections of a node | Largest live heap, MB |
|---|---|---|---|
| Before | Not counted; no recovery | 228 | About 200 |
| Shared input, weak batches, grid | 112,000 | 159 | 198 |
| With shared operators, and all plans on heads | 47,000 | 83 | 174 |
| Direct memory, queue of short steps, fewer lanes | 31,000 | 91 | 159 |
| With large groups off the home members | 2,234 | 39 | 147 |
| Fewer substitutes; with replay jobs | 991, of which one of a query with one fragment | 56 | 141 |
| With cheaper lanes across stages | 0 | 44 | 135 |

`HealingWorkTest` counts the event time that trailing lanes compute again when eight regions return within 0.4 s. With a delay of a quarter of the deadline it was 5.1 to 7.8 s, and with half 6.0 to 6.4 s,
because a second lane fetched the spans that had expired between two polls. Those are now backlog too, which gives 3.0 to 5.3 s. Without the rule it is 12.5 to 17.4 s.

A 40 s `region-split` with an old generation of 144 MB had no late row during the split. After it, 12,194 rows of `beam_health` were up to 0.9 s late, from the two nodes with 12 of its heads,
which spent 45 to 65% of the correction in collections. [N880](bugs/N880-two-query-regions-exhaust-the-heap.md) has the runs with `--query-regions`.

## Wrong guesses

- That planning and labels were the main cost. They were the most frequent frames of a stalled loop, because the loop stalled in a collection wherever it was.
- That a partition's outage shows as silent members. Its remote member can be in the head's region, and then answers throughout. An outage is now the absence of a responsive source.
- That joining a tick's two segments in one message is free. A message was vouched only as a whole, so stable lanes waited a further tick, and the healthy p99 rose by about 100 ms. A prefix now counts.
- That a step which waits for a thread holds little. Each held its own copy of spilled payloads, 7 to 14 MB per node, and more the later the node was.
