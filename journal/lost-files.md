# A lost Raft log, chunk or spool file

## Problem

The [synced size](sync-marker.md) is inside the file that it describes, so it is lost with that file. And a damaged Raft log counted as
an empty disk, which is safe only while another voter has a group.

| Test | Failure before the change |
|---|---|
| `LostRaftLogTest`, 7 of 8 cases | The voters founded an empty catalog: "the catalog copy at version 1 has diverged from version 0" |
| `LostChunkTest.copiesThatLostTheirLastChunk...`, 4 of 4 | Three copies without their last chunk elected a primary |
| `LostSpoolFileTest.lossOfAnySyncedFile...`, 4 of 4 | The spool opened without the file |

## The catalog

A damaged log or a catalog copy shows that a catalog has existed. The voter says so in its hello, which keeps an erased first voter from
founding one too. It writes nothing until it has a group, so a restart finds the same evidence.

| Option | Verdict |
|---|---|
| Refuse to start | The node's ingest copies and queries run without a catalog majority, and would stop too. |
| Continue from the intact prefix of the log | It may lack versions that nodes have applied. |
| Always continue from the voter's copy | Another node may have acknowledged a later version. |
| Ask every node for its copy | Exact, but one dead node blocks it, and it needs a new protocol. Not built. |
| **Continue by itself if there is one node, and otherwise on `force-vote`** | Chosen. The hash chain reveals a node that was ahead. |

The restored group keeps the catalog's identifier, and begins with one member. With all voters as founders, two empty ones could elect
a leader without the snapshot. The outcomes of recent requests are not in a copy, so a retry across the restoration is evaluated again.

## Chunks and spool files

| Option | Verdict |
|---|---|
| Rename a file after its first sync | Blind to deletion. |
| A manifest in a `SnapshotFile` | A spool on a full disk would have to write it before it could delete anything. |
| An empty witness per file | A power loss may bring back a deleted witness without its file. |
| **One empty file whose name is the range** (`SyncedRange`) | Chosen. One rename per new chunk or spool file, before the acknowledgement. |

The range must shrink before the files do, or a power loss would look like damage. So a truncation waits for the rename before it
erases a chunk, and trimming keeps the named chunk until its successor is synced. The effect on the benchmark was not measured.

`SourceCrashTest` counts the files that remain in a spool, and now leaves out the range. The additional rename shifted the random
draws of `IngestHungDiskTest`, which exposed an unrelated livelock: slow members lagged behind a newcomer that had never synced. That test
now runs five seeds.
