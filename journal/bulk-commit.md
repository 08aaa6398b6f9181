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
Reading 16 blocks ahead instead of 4 showed no clear gain in one storm of 30 s, in which one partition's round restarted four times.

The disk's roofline was 1.4 to 1.7 GB/s (`dd` with fsync). Of the remaining CPU, sockets and the transport's copies take the most, then the write.

## Why rounds restarted

One storm of 45 s with 200 queries logged each transfer's state at every heartbeat. Nine partitions took 5.0 to 8.3 s. Three restarted their rounds, and r01 was not done after 33 s.

- The restarts that were traced followed `no frame arrived for 3,0xx ms` on new stripes. Their backups also ran replay jobs; the worst had 90 full collections.
  A loop polls only after it has run all events of the last poll, and a new connection takes several polls, so the likely cause is that the backup had not yet read the handshake.
- The primary had put up to 4 MiB on each such connection. The other blocks waited behind that gap, and the window stayed full for 3 s.
  The next round used the remaining silent links again.
- Heartbeats queue for 100 to 1,000 ms during a correction even on a sound path, so a transfer mostly has one stripe, and moves 10 to 20 MB/s.
  A round of syncs took 130 to 600 ms at the slowest backup, and the window is 16 MiB with a heap of 256 MiB.

Now an additional stripe gets blocks only after the backup has answered on it, and only while its frames are recent. Its loss fails the round only if it has an unacknowledged block
(`BacklogTransferTest.sendsEachBlockOnceIfTheBackupReadsNoNewConnection`).

A backup also allocated each byte four times: the message, the block, the entry and the record. It now borrows the message, and appends each verified record as it is, which leaves one allocation and one checksum.
Blocks have 192 KiB plus one entry, to fit the borrowed buffer. These counts are from the code.

## What limited a transfer

In the 10-minute storm each partition moved 21 to 29 MB/s, over links of 10 Gbit/s and 20 ms. Three storms of 60 s on 36 nodes logged each transfer's state at every heartbeat.
No round restarted. The transfer's Java code took 0.34 of 13 cores, so it was not short of CPU in total: each of its queues was too short for loops that get a third of a core, and poll a few times per second.

| Limit | Evidence | Change | Gain by itself |
|---|---|---|---|
| A window of 16 MiB, on the backup's heap | Full in 144 of 589 samples | `BlockInbox` is off the heap, and the window is 64 MiB. At most 8 MiB wait in the write queue, which live commits share | Full in 27 of 597 samples. No allocation per block on either member |
| Reads on up to 16 new low-priority threads | 94 of 589 samples | The offload pool, and 32 blocks ahead | 27 of 597 samples |
| A poll accepted one connection | No stripe was answered within 8 s at two backups | The transport accepts all | The first was answered after at most 2.1 s |
| One delayed heartbeat halved the stripes | | Three in succession do | 10.7 to 5.9 s in `keepsItsFlowsWhileSingleHeartbeatsAreDelayed` |
| One block per task, and 1 ms of such tasks per turn | A primary sent 20 MB/s with blocks and credit to spare; a backup appended 15 MB/s from an inbox of 50 MB | `PacedTask` runs for a third of the time that it has waited | 1.5 to 0.7 s and 2.0 to 1.1 s in `getsAShareOfALoopWithLongTurns` |
| Each pass waited for the last sync of the previous one | The passes after the first took 1 to 3 s | A pass starts when the previous one has been read | Not measured by itself |

Wrong guess: that the window and the stripes were the limit. With the first four changes alone, the transfers still took 6.3 s on average, against 5.9 and 6.0 s on other seeds.
With all six, the same seed took 3.9 s on average, and 5.4 s at most instead of 10.9. Each is one run, and the builds also differ in other changes.

## The cost of the page cache

`pwrite` is the largest single cost of ingest in the profiles: 0.27 cores while healthy, and 0.56 after healing. One run each, on a shared virtual machine with ext4:

| Write | Seconds | CPU seconds |
|---|---|---|
| `dd` of 1 GiB with fsync, blocks of 256 KiB and 1 MiB | 7.0, 3.1 | 3.7, 2.8 |
| The same with `O_DIRECT` | 1.0, 0.7 | 0.32, 0.19 |
| 1,000 commits of 80 KB, each with a sync marker, just after a large file was deleted | 0.64 | 0.24 |
| The same without the marker | 0.52 | 0.18 |
| The same with the marker and `O_DIRECT` | 0.53 | 0.17 |

So the page cache would cost about 30 core-seconds for a backlog of 11.3 GB, and direct writes about 3. The first use of the virtual machine's pages is the probable cause.

A later measurement confirmed that cause. CPU seconds per GB, with a sync every 4 or 8 MiB:

| Write | Pages that the machine has not used, two runs | Just after 7 GB were deleted, 12 threads |
|---|---|---|
| Buffered | 3.65, 3.03 | 0.43, at 1.4 GB/s |
| Buffered, with `posix_fadvise(DONTNEED)` after each sync | 0.52, 0.82 | 0.42, at 1.0 GB/s |
| `O_DIRECT` | 0.13, 0.45 | 0.21, at 1.0 GB/s |
| Reading the file again after either of the last two | 1.5 to 2.6, against 0.09 | |

A remote member now evicts its committed chunks but for the last two, so that a backlog reuses about 100 MB of pages. Readers prefer home members, which evict nothing.
`O_DIRECT` would save another 0.4 s per GB, but the node's one writer would wait for the device, with every live commit behind it.

One real run with 2 regions and one query moved 611 and 562 MB in 2.2 and 2.7 s. Its writes took 0.65 s per GB and the eviction 0.13. Its pages were not new, so it does not show the gain.
Of the rest, sockets took about 1.3 s per GB, syncs 0.4, checksums 0.3, copies 0.3 and reads 0.2. The disk's roofline for 11.3 GB is 8 to 11 s.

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
[Two later runs](bugs/N817-history-delays-live-rows.md) took 12 s. With one hour and a profiler they took up to 3.3 s. Such segments count as live for their first second, so joining probably helps little there, and they share a connection with the live rows.
A third of the loop was in `findStepEnd`, whose bisection now drops decided segments; that was not timed again. In simulation, the 1,200 segments of a source that was cut off take under 100 entries (`JoinedBacklogTest`).
