# Backlog runs on spare capacity

## Problem

`bench skywatch --scenario storm --nodes-per-region 3 --fault-duration 40s` did not recover while the load ran: 804,767 rows
were late, by up to 90 s. `BULK` frames were network events like live ones, so replication and resent backlog queued in front
of live input. Live segments that waited for 1 s became backlog themselves. The recomputation read and decoded 98,304 rows in
one task on the loop, through the caches of live input.

All runs in this entry, [overload-recovery.md](overload-recovery.md) and [one-redo-per-fragment.md](one-redo-per-fragment.md)
are single runs with 36 nodes and 400,000 tuples/s. Other work took 5 to 12 of the machine's 32 threads, most runs had a
profiler attached, and all but the first two and the last three skipped the DuckDB comparison. Changes that share a row were not measured apart.

## Rooflines

The measured costs are from the profile of a correction of 45 s of input, with C1-compiled code on a saturated machine.

| Resource | Per second of outage | For 600 s | Shortest correction |
|---|---|---|---|
| Scans, once | 0.8 core-seconds | 480 | |
| Stages, once | 0.5 core-seconds | 300 | |
| Replication, log reads, frames, spools | 0.5 core-seconds | 300 | |
| CPU in all | 1.8 core-seconds, or 4.5 µs per tuple | 1,080 | 60 s on the 18 threads that live load, emulator and harness leave |
| WAN | 19 MB of log and 45 MB of scan output | 38 GB, 3.2 GB per uplink | 2.6 s at 10 Gbit/s, 26 s at 1 Gbit/s |
| Disk | 57 MB for three logs | 34 GB | |

So CPU bounds the correction on one machine, and 30 s for ten minutes needs half the cost. With both chains redoing, as before,
the cost is about 3.3 core-seconds.

## Options

| Option | Verdict |
|---|---|
| A rate limit at each sender | It needs tuning, and each kind of backlog needs its own. Not built. |
| Pause the recomputation while live input is late | The previous design. It covered one kind of backlog, and acted after the harm. Removed. |
| Queue `BULK` frames in the heap | 4 MiB of credit for each of 24 or more links. Not built. |
| Stop reading the socket, and deliver its frames as background tasks | Chosen. Credit returns only as frames are read, which paces sources, replication, fetches and state copies by one mechanism. |
| `SCHED_IDLE` or nice 19 for the workers | Rejected on paper. A garbage collection waits for every thread to reach a safepoint, so a starved worker would stop the loop. They run at nice +6. |
| Pause after a step that waited | Chosen, for the loop and the workers. Wall time minus CPU time covers the run queue, collections and a blocked disk. It matters where nodes share a machine, since a loop's priority cannot be lowered for one task. |

## What went wrong

A background share of 1 ms in 20 on a saturated loop was a priority inversion. The commit waited for background frames, the
scans ran two lanes while the commit was behind, and that kept the loop saturated: one member's background took 1.5% of its
loop. The share is now a fifth.
Commits have since [left the background](commit-path.md) altogether.
