# Repairing one block of a record

## Problem

A damaged block made a replica delete its whole record and copy its peer, which then read its own record for the first
time. With one bad block each, both copies went. Recovery also decoded every block on the event loop.

Before the change, all five cases of `DamagedRecordTest` failed: with different bad blocks in two replicas, a subscriber got
"the record has a gap" and none of its first 90 s. `DamagedFeedTest` tests the log alone, and is new.

## Design

The log knows nothing of peers. It reports damaged spans and accepts segments for them; `OutputRepairer` fetches.

| Question | Chosen | Rejected |
|---|---|---|
| Where does a repair go? | A new file that overlaps the old one. Stable output never changes, so any intact copy serves. | Rewriting the file: 8 MiB of I/O on the loop, and no answer for a deleted file. |
| How does recovery avoid reading? | A complete, synced file is renamed to carry its span. Released files are read once, then renamed. | Only the start in the name: a deleted file that a power loss brings back would hide the rest of its predecessor. |
| What follows a block whose length is damaged? | A search for the next valid record, filtered by the shape of a block before any checksum. | Giving up the rest of the file: the peer's bad block may be in it. |
| Is damage stored? | No. A gap between names, a read or the scrub finds it again. | A list of spans, which would be one more file to damage. |
| What does a reader get? | `Damaged`, and it tries another replica. It is an error only once every peer has said that it lacks the span. | `Trimmed`: a subscriber fails or skips ahead on that while the intact replica is merely slow. |

A damaged checkpoint no longer deletes the logs either, since the peer may lack one of their blocks. An empty replica
that copies a peer skips the peer's damaged span, or it would never finish.

The scrub reads four blocks a second per node, not per replica, because each read can block the loop on a slow disk.

## A span that no replica has

The first design made it an error for good. With `replicas = 1` and retained input, that was a regression: the release
recomputed the record. All four cases of `RecomputedRecordTest` failed on that design.

| Option | Verdict |
|---|---|
| Report `STATE_LOST`, as for an erased replica | That stops the replica, so one old block whose input is trimmed would stop a healthy query. |
| A version for the lost span alone | It would keep the rest of the record, but versions form a chain and one cannot resume after another. |
| **A new version from the start of the span** | Chosen (`RecordRecomputer`). The replica's node checks the trim limit and commits the version in one transaction, or changes nothing. |

Readers wait while the recomputation is possible, and get the error otherwise. The scrub triggers it too, since the input may be
trimmed by the time of the first read. The cost is that of the release: everything after the block is computed again.
A [temporary query for the span alone](bugs/K2-record-repair.md) has since replaced that version.

## Ingest logs

Each copy verifies one block's worth of entries in its maintenance step, and the existing repair copies the chunk. In
`IngestScrubTest`, a damaged chunk had stayed unnoticed for the 30 s of the test. The rate is far below that of a busy partition.
