# State on disk: immutable sorted runs

**Problem.** A query failed at 512 MiB of state, whatever the heap. Each checkpoint wrote the whole state, and each fork rebuilt an `OVER`: 1.3 s for 3 million rows.

All times below are from three cores of a machine with a load of 60 to 100 on 32 cores, one run each. They are lower bounds of the speed, and no comparison of versions.

## Runs or RocksDB

A prototype with fixed-width entries, in rows per CPU second with lookups, appends and checkpoints:

| | Sorted runs | RocksDB JNI |
|---|---|---|
| Latest value of 50 million keys | 229,000 | 86,000 |
| All rows of a key, 6 per key | 105,000 | 38,000 |
| Writable fork | Two references | 157 to 225 ms |

RocksDB's files and threads would also bypass the simulation. Flink on RocksDB has not been measured.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who chooses the disk | The operator, when its state passes a size. It returns to the heap when all rows have expired. | An option of the plan: a small state would pay the price of a store, and stored plans would need a migration. |
| How blobs are written | By workers, directly. Only the link passes through the write queue. | Through that queue: a merge of gigabytes would delay the ingest log's commits. |
| Names of files | The SHA-256 of the content | A counter is not unique across replicas, and a random prefix would change every seed of the simulation. |
| Layout of an entry | Row-wise, with one codec for heap and file. A merge copies bytes. | Columnar blocks need a decode and an encode per merge, for text and NULLs. |
| Order within a key | Newest first | Oldest first needs a look-ahead to keep the last n, and reads expired rows before live ones. |
| Freeing a replaced file | The garbage collector, with a private hard link per open file | A sweep over all lanes must also see snapshots, uploads and merge results that no lane has taken yet. A missed holder would lose its file. |
| Correction | Each replica replays for itself | A standby would copy the whole state, since replicas cut their runs differently. |
| Joins | The disk only if a sampled key has at most 64 rows, or near the quota | Always: with 100 keys and a band condition, each step would read the whole state instead of a value index. |

## What went wrong

- With the Serial collector, no full collection ran in 3 minutes, and 259 MB of replaced files stayed beside 338 MB of state. A node now requests one after each GiB that it writes.
  The longest pause of a load of 20 million keys was then 149 to 452 ms on a Serial heap of 2 GiB. A sweep would avoid that pause.
- The indirect radix sort of fastutil, called with `stable`, reordered equal keys of small arrays. The model test found it at once.
- A dropped query kept its last checkpoint if its frontier had not moved since, and so would have kept its files. A finished replica now writes one more.

## Hot keys

A step that reads the whole frame of a key is quadratic. A `FrameSummary` keeps the rows that decide an extreme or a distinct value, and exact totals of the others. A hot key has
sections of 2 sqrt(n) rows, as a cache that forks share and no checkpoint has. With a frame of 500,000 rows, a step of 1,000 rows reads under 2% of the files
(`StoredOperatorTest.stepOfAHotKeyReadsASmallPartOfItsFrame`). Running totals alone would not do: the deque of `MIN(ts)` holds every row.

## Measurements

`COUNT`, `SUM` and `MAX` over 30 days, 12 million rows of 2 million keys, steps of 5,000 rows, files cached. Rows per CPU second over the last fifth, with merges:

| Version | Keys | Rate | Pages per row |
|---|---|---|---|
| First, under a profiler | Uniform | 99,000 | 3.3 |
| Final | Uniform | 123,000 | 3.3 |
| Final | A tenth of the rows in 4 keys | 137,000 | 2.8 |
| Final | Zipf | 97,000 | 2.4 |

Merges took at most 2% of that time. In the first version, the search of the block had 20% of the Java samples and the scan of the block 21%. That led to the interpolated
search and the block's directory; their gains were not measured separately. The limit is the read of a page: at an estimated 2 µs each, 150,000 rows/s.

| Lookups of 5,000 keys in 6 files of 695 MiB | Keys per second |
|---|---|
| Cached | 150,000 to 164,000 |
| Cold, one read at a time | 6,800 to 8,900 |
| Cold, with `POSIX_FADV_WILLNEED` for the rest of the step after 4 slow reads | 35,000 to 40,000 |

| `bench history`, all nodes on the three cores | 4 million rows, 3 queries, 10,000 rows/s | 16 million rows, `repeaters`, 20,000 rows/s |
|---|---|---|
| Load; files per query | 87 s; 75 to 109 MiB | 170 s; 451 MiB |
| Longest delay with uniform; hot keys | 568; 565 ms | 240; 136 ms |
| Correction of 5 s; of 60 s | 1.4 s | 1.2 s; 30 s |
| Restart; empty disk | 7.8 s; 8.2 s | 22 s; 11 s |
| Late rows; differences from DuckDB | None | None |

The correction of 60 s read 1.8 million rows, at 17 µs each. So the bound of 15 s does not hold for state on disk, and the guarantee now adds 20 µs per row, about twice the cost of the operator alone.

With 20 million keys on heaps of 2 GiB, a `LAG` and a self-join over 24 hours stayed on time through a silent site, and were current 9.7 and 7.6 s after a restart of all nodes.

## Open

- Windows, sessions and the rows of one timestamp are on the heap. A long window's open pane is in the scan, which has no checkpoint, and its result is one segment.
- A peer's copy has all files that the replica lacks by hash, and not only the span that it has missed.
- One partition reads its keys on one thread.
- 50 million keys and 300 million rows have not been run.
