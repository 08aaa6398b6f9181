# The CPU cost of a correction

## Problem

In a profiled 60 s storm on 36 nodes, members spent 1.3 cores and allocated 1.8 GB/s on the `Read`s of [replay jobs](replay-jobs.md): about 120 ns and 165 bytes for each row of each
pass over the log. Each segment was read to a new array, decoded, gathered, concatenated and bit-packed.

## Selecting rows in their stored form

The log has the plain form of `BatchCodec`, whose values have fixed widths. A member now decodes only the filter's columns, to reused arrays, and copies the selected values as bytes.
Each segment is one part of a divided batch, which the worker decodes straight into one batch.

One step of Sky Watch traffic, 50 segments of 333 rows, with C1 on one core. The figures are per row of the log, the worse of two alternating runs, and without the file read.

| Selection | Rows that pass | Member, ns | Member, bytes allocated | Worker, ns | Wire, bytes |
|---|---|---|---|---|---|
| 5 columns | 100% | 107 to 18 | 111 to 33 | 40 to 18 | 24.4 to 29.1 |
| 5 columns | 70% | 101 to 31 | 116 to 21 | 24 to 15 | 13.0 to 15.5 |
| 5 columns | 38% | 74 to 25 | 78 to 14 | 13 to 10 | 6.9 to 8.4 |
| 8 columns | 1% | 49 to 13 | 69 to 6 | 1 to 7 | 0.2 to 0.4 |

The reused read buffer saves a further 50 bytes per row. The price is 20% more bytes on the wire, which never exceed those of the log. Live rows and fetches stay compact.
The buffers are weakly referenced, because the old generation of a member has no room for one per thread.

## A replayer that is far slower than its standby

Any progress counted, so a throttled replayer kept its role. A standby cannot know its own speed without trying.

| Option | Verdict |
|---|---|
| Both replay for a while, and the one ahead continues | Not built: it doubles the work just when the whole cluster is overloaded. |
| A handover if the estimated remaining time is long | Not built: a 10-minute storm at 4 times real time would hand over and lose its running jobs. |
| A handover below twice real time, with terms | Chosen. Little work is lost, because little is being done. |

Without a memory of its own speed, a replica at 1.5 times real time and one at 0.2 would alternate, and the backlog would grow. In `ReplayRoleTest`, a replayer at 1 times real time and a standby at 10
cover over 450 s in 70 s instead of 70. No real run has had such a pair.

## Waiting input outside the heap

A worker promoted about 10 MB of each 43 MB that it allocated, and had a full collection every 3 s: a job's window of 21 MB lasts 2 s, and young collections came every 0.2 s.
The window now waits in direct memory, and a block drops its bytes once it is decoded. The event loop copies a block back when a step takes it. Decoding from the pages would save that copy, but the loop
could then not free them without waiting for a thread of low priority.

| 60 s storm on 36 nodes, one run each, all with the selection above | Correction, s | Retained by young collections, GB | Collections, s | Full ones |
|---|---|---|---|---|
| Three builds without it | 31.4; 25.6; 20.1 | 18.0; 14.8; 11.6 | 94; 67; 54 | 168; 131; 106 |
| With it, and with the minimum of rows per job | 19.8 | 10.5 | 47 | 80 |

The builds differed in other changes too, and the machine was shared, so this shows a direction and no exact gain.

## Longer jobs for a long backlog

In a real 60 s storm, jobs waited for input for half of their time: about 2 s each, even with a few thousand rows. That is the round trips to 12 members and their queues. A job that takes over 1.5 s had the shortest span, so
8 jobs covered 40 or 80 s per 2 to 8 s. A span is now an eighth of the unassigned backlog, up to four times the shortest. It shrinks towards the end, so no long job finishes alone.
A simulated split of 600 s with round trips of 250 ms took 24 jobs and 4.6 s instead of 34 and 5.8. No real storm has been long enough to show it.

## Spilled live rows

During a correction the live rows wait for the stable lane, so every block is spilled before it leaves the buffer. Eviction copied each block that had ever been read back to the heap, in case a step still
had to decode it. The copy hung from a dead block in the old generation, so it was always promoted. It was in 10 of the 83 stall traces of one owner. A block now holds a weak reference to a token that its reads keep.
In the corrections of two 60 s storms, these copies fell from 48 to 5 MB/s. The correction took 19.8 and 20.6 s, with 80 and 70 full collections.

## Reads avoid the primary

On separate machines the primaries' event loops were at 0.95 while they committed the backlog, and half of the readers chose them by hash. Planning and sending the steps of `Read`s took about 0.3 cores of
the members' loops on 36 nodes. Readers now ask the other home member first, unless only that one has many heads. With primaries whose background threads are starved, a simulated correction takes 0.7 s instead of 3.9.

## Fewer cold workers

Each job of an owner went to another node, which had to load and compile the operators. For an owner with two small heads that costs more than its jobs. Jobs with few tasks now share a worker.
These are alternating 40 s storms of `site_cluster` at 40,000 rows/s, with 24 nodes on 4 cores that other processes also used. The core-seconds include the live load until the correction had ended.

| | Workers | Core-seconds | Correction, s |
|---|---|---|---|
| One job per worker | 16; 14; 13 | 19.0; 20.7; 16.4 | 5.5; 91, while the nodes got 0.1 cores; 5.7 |
| Up to three | 8; 8; 7 | 11.9; 13.9; 16.5 | 2.9; 5.0; 8.3 |

Only the number of workers repeats. Workers that warm up during the split were not built.

## Not built: one job for all owners

Sky Watch has about eight passes: two for `beam_health`, one for `sky_hotspot` and `brightest`, four selective ones, and one for all `site_cluster` owners together. With the cheaper selection they take 0.7 of the
15 cores of a correction, half of it in file reads and checksums. Sharing could save 3% of the CPU, and would make every owner wait for the slowest. The larger parts were collections (2.7 cores), the event loops
(2 above their healthy load), the operators of jobs (1.8) and, by difference, compilation on cold workers (about 1).
