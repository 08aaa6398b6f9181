# File calls off the event loop

## Problem

Only fsync ran on other threads. With every disk at 10 IOPS for 30 s, 300 nodes delivered 45,182 late rows: their event loops blocked for up
to 31 s in `delete`, `rename`, `read` and `truncate`. A loop that is blocked answers no heartbeat and computes no tentative output.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Interface | An asynchronous `Storage` | Changes every log, and adds states to the code whose safety matters most. |
| | Write-behind below the same interface | Chosen. |
| Order | A queue per file | A delete or rename needs an order against other files, and each such rule is a way to lose data. |
| | One queue, applied to the synchronous `FileStorage` | Chosen. The system calls and their order are those of before, so a kill leaves a prefix of them. A slow delete delays the commits behind it, as it did. |
| Memory | Arrays on the heap | A cache of recent bytes outlives the young generation, so every written byte would be promoted. |
| | Pages outside the heap, reused in write order | Chosen. One structure is the queue's content and the read cache. |
| Full disk | Refuse appends within a reserve | Wastes the reserve, which checkpoints need in order to release input. |
| | Wait for each append below 256 MiB of free space | Chosen. A nearly full disk behaves as before. |
| A queued write fails | Exit | Another process that fills the disk would stop the node. |
| | Retry, and refuse appends meanwhile | Chosen. No later sync completes, so nothing is acknowledged. A failed fsync is never retried. |

A kill used to keep unsynced writes in the page cache, and now loses their suffix. Recovery already accepts that, as a power loss.

The scrub reads old blocks once a second, so it alone would have blocked each loop within a second of a stall. It now calls
`Storage.prefetch`. The first 64 bytes of each file stay in memory, since each open and sync reads the header.

The writer wakes for a sync, a rename or a full page, and otherwise every 100 ms, which is also the age of the free-space figure.
The 256 MiB are what other processes may write in that time, and equal the level at which ingest calls a disk low. The queue's first limit,
a quarter of the heap size, held 30 s of 17 MB/s with a heap of 2 GiB, but of only 2 MB/s with 256 MiB.

## Result

`bench skywatch --scenario disk-stall --regions 3 --nodes-per-region 2 --rate 20000 --warmup 20 --seed 33 --queries '_0[0-3]'`, once each, on
an overloaded machine. The first row is from [overload-scenarios](overload-scenarios.md).

| | Late rows | Worst latency | Correction |
|---|---|---|---|
| Before | 82,972 | | 5.7 s |
| After | 0 | 2.2 s | 1.7 s |

The cost in CPU and commit latency, two more thread switches per sync, has not been measured.

## At the benchmark's rate

With 33,000 rows/s per region and a heap of 256 MiB, the result above did not hold: on 300 nodes, the members' loops blocked within seconds.
The runs below are `bench skywatch --scenario disk-stall --regions 4 --nodes-per-region 3 --rate 100000` on 8 cores, with a log line for each
read that missed the memory. The healthy cluster had none.

| Cause | Evidence | Change |
|---|---|---|
| The ingest scrub read entries every 2 s | In the code; fixed before the first run | It prefetches, and walks the records by position, so it no longer evicts loaded indexes. |
| A fetch of tentative output recomputed a scan from before the stall | Three members blocked 9 s into the stall, for the other 21 s | `readBacklog` returns a future. The indexes of old chunks are prefetched first. |
| The queue was full | It grew by 2 to 4.5 MB/s, and reached its 58 MiB after 15 s | The limit for this heap is 233 MiB. The fullest queue then held 119 MiB. |
| Fetches of stable output, history copies, and the digests of trimmed chunks | In the code | They prefetch; transfers take four blocks at a time. |
| Each sync discarded its file's prefetches, since it overwrites the marker | Four blocking reads in prefetch callbacks | Reads take the head from memory, so a change of it discards nothing. |

| | Tentative output during the stall | Correction |
|---|---|---|
| With the scrub's change only | Ends after 15 to 20 s | 76 s, after the load had stopped |
| With the first three | No late row; 21 in the 3 s after it | 8.5 s |

At 100,000 rows/s the correction saturates the 8 cores. At 80,000, and with confirmations by stored digests, it took 4.0 and 4.6 s, with no late row. A run under a profiler had one. Continuing long runs of confirmations in the
background gained nothing clear, and was not kept. In a member's profile of the correction, confirmations took 14% of the samples: half to hash merged segments
that a confirmed span cuts, and half to copy the spilled rows to the log.

A wrong guess: forks and reads of offers were suspected, but they read only what is still in memory.

An operation now counts as 1 KiB, so a full queue of tiny writes takes at most a quarter of its limit on the heap. Nodes may allocate twice their heap size
outside it, because the JVM's default would leave nothing for the network's buffers.

Above three quarters of the limit, a stage drops the input that it has read instead of spilling it. That input must be recomputed afterwards, so the limit is
sized to hold the benchmark's stall without it. With the threshold forced to 32 MiB, no row was late, 8 arrived in time only with other values, and the correction took 9.9 s. Not built: refusing ingest entries. A refused entry goes to the offers, which are on disk too and cannot be dropped
singly. So a member still blocks once its queue is full, which at 1.7 MB/s per copy takes one to two minutes.

The overload simulation found tasks of 17 to 21 ms with 1,700 to 2,000 file calls (seeds 41 and 50). When a fetch closed a gap or a trim freed the quota, one task moved
all early stable segments from the overlay to the log. A stage's input now moves 16 per call, and continues among the confirmations.

## What still blocks

- A read of data that has left the cache, in a recovery, the warm-up of a scan that starts, or a stage's redo or confirmation. So does a fetch of spilled tentative output.
- The index of a sealed output file after a restart, beyond its first MiB.
- A write while the queue is full or the disk nearly so.
- Class loading, the log output, the boot memory in tmpfs, and the lookup of the node's own name at its start. Clients keep the synchronous storage.

## Tests

`WriteBehindStorageTest` compares 24,000 random calls and the resulting files with `FileStorage`, with a queue of 1 MiB, and stalls and
fills the disk. It found one difference: `FileStorage` throws when it deletes a path below a file. `WriteBehindKillTest` kills a process
after an acknowledgement. Neither can run against the first release, which lacks the class. By hand, clusters of one and of three nodes
were killed four times right after an HTTP acknowledgement, and kept all 24,800 and 27,400 rows.

`StalledDiskTest` evicts the simulated disks' bytes from memory, and fails at any read of them outside a prefetch. Before these changes, its three tests of reads
failed at the ingest scrub's.

## Host names

Each lookup started a thread from the loop, which stalled it for up to 846 ms. One dispatcher thread now starts them; a fixed pool would let
unreachable names delay the others. A failed connection tries the name's next address, and later ones begin after the address that failed
last, which covers an address that drops packets (`HostResolverTest`).
