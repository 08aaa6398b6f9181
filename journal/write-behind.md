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
The 256 MiB are what other processes may write in that time, and equal the level at which ingest calls a disk low. The queue's limit,
a quarter of the heap size, holds 30 s of 17 MB/s with a heap of 2 GiB, but of only 2 MB/s with 256 MiB.

## Result

`bench skywatch --scenario disk-stall --regions 3 --nodes-per-region 2 --rate 20000 --warmup 20 --seed 33 --queries '_0[0-3]'`, once each, on
an overloaded machine. The first row is from [overload-scenarios](overload-scenarios.md).

| | Late rows | Worst latency | Correction |
|---|---|---|---|
| Before | 82,972 | | 5.7 s |
| After | 0 | 2.2 s | 1.7 s |

The cost in CPU and commit latency, two more thread switches per sync, has not been measured.

## What still blocks

- A read of data that has left the cache: a replay, a backfill, a history copy, a recovery, or a subscriber that starts in the past.
- A write while the queue is full or the disk nearly so.
- Class loading, the log output, the boot memory in tmpfs, and the lookup of the node's own name at its start. Clients keep the synchronous storage.

## Tests

`WriteBehindStorageTest` compares 24,000 random calls and the resulting files with `FileStorage`, with a queue of 1 MiB, and stalls and
fills the disk. It found one difference: `FileStorage` throws when it deletes a path below a file. `WriteBehindKillTest` kills a process
after an acknowledgement. Neither can run against the first release, which lacks the class. By hand, clusters of one and of three nodes
were killed four times right after an HTTP acknowledgement, and kept all 24,800 and 27,400 rows.

## Host names

Each lookup started a thread from the loop, which stalled it for up to 846 ms. One dispatcher thread now starts them; a fixed pool would let
unreachable names delay the others. A failed connection tries the name's next address, and later ones begin after the address that failed
last, which covers an address that drops packets (`HostResolverTest`).
