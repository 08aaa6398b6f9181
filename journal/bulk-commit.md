# A backlog costs per byte

## Problem

At 8c515bd9, the 733,607 segments (11.3 GB) of a 10-minute storm took 90 s to commit, and the two-hour backlog of a quiet site made live rows 18 s late (N817).
Profiles of 36 nodes at 400,000 rows/s, with the quick compiler, had 1.27 cores under ingest frames while healthy and 2.2 after healing. Disk threads took another 1.08.

| Cause | Cores | Change |
|---|---|---|
| Each read searched whole chunks, and each step sorted the segments of two | 0.15 healthy, 0.5 after healing | `TimeIndex`, per 32 entries; a step's bound comes from single entries |
| A fetch or transfer read, verified and copied each entry on the event loop | 0.2 after healing | `Storage.prepareRead` and `RecordBlock`: a worker reads a range in one call, and decodes only the selected columns |
| A dozen passes over the 50 streams of each segment, on each member | About 0.3, and 0.15 for progress messages | `StreamRuns`: consecutive streams with equal state share it |
| LZ4 on the event loop, which saves nothing on random doubles | | Workers compress. After a block that does not shrink by an eighth, the next 64 are sent as stored |
| A system call per appended segment | 0.35 | Consecutive appends share one |
| A message, an entry and a receipt per 10 rows of a quiet source | | The source joins its backlog up to 16 KiB |

The changes were not timed apart.

## Result

`bench skywatch --scenario storm --nodes-per-region 3 --fault-duration 90s --queries sky_hotspot_00`, once, with a profiler, on 22 cores of a shared machine, before appends were joined.
It has one query, so it shows ingest without the competition of a full replay.

| Figure | Value |
|---|---|
| Backlog | 110,105 segments, 1.72 GB |
| Its transfer, per partition | 1.4 s for 95 MB to 2.8 s for 258 MB; in all 620 MB/s and 39,000 segments/s, against 8,150 |
| Stalls of an event loop, full collections | None |
| Healthy | 3.2 cores; p99 acknowledgement 61 ms |

With all 200 queries on the same oversubscribed machine, the transfer is much slower: after two storms of 60 s it took 6.5 s per partition on average, and 12.5 s at most.
Reading 16 blocks ahead instead of 4 showed no clear gain in one storm of 30 s, in which one partition's round restarted four times. The cause is not traced.

The disk's roofline was 1.4 to 1.7 GB/s (`dd` with fsync). Of the remaining CPU, sockets and the transport's copies take the most, then the write.

## Rejected

| Option | Why |
|---|---|
| Sending blocks as background tasks | `IngestCommitPathTest.commitsABacklogWhileBackgroundTasksStarve` fails: live commits follow the backlog in the log, so it is a priority inversion. A task sends one block of 256 KiB. |
| Copying chunk files | Members cut chunks at other indexes. Appending entry by entry is a tenth of the CPU during a transfer. |
| Joining at the primary | It saves neither the message nor the validation. |
| Another checksum | Wrong guess that CRC-32C is slow with the quick compiler: it takes 0.9 µs per 15 KB. |
| Fewer rounds of syncs | By the count of write calls, a member already has about one round per 50 ms tick of its sources. Fewer would add latency. |

## The cost of joining

A joined segment has one digest. Once it is trimmed, a program's resend of a single part is `TRIMMED` instead of acknowledged. The source itself resends the same parts together.
A joined message has an id of its own, since a late receipt of its first part would otherwise acknowledge all of them.

## A stalled disk

A member whose write queue is three quarters full stores no input (`CongestedDiskTest`). A primary defers segments, and a backup ends its round, whose successor begins with a sync.
Before, it wrote until the queue was full, and its event loop then blocked. The price is that tentative input from that member ends a quarter earlier.

## A quiet site's history

A program sent two hours of one site, in segments of 50 ms, beside its live rows; one run on 4 shared cores. Live rows took at most 2.0 s, against 18 s, and all queries were stable within 26 s.
With one hour and a profiler they took up to 3.3 s. Such segments count as live for their first second, so joining probably helps little there, and they share a connection with the live rows.
A third of the loop was in `findStepEnd`, whose bisection now drops decided segments; that was not timed again. In simulation, the 1,200 segments of a source that was cut off take under 100 entries (`JoinedBacklogTest`).
