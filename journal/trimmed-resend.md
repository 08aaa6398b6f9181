# Resending rows that the retention has removed

## Problem

A resend is acknowledged if it equals the log. Once the retention had removed the rows, b29907f answered `CONFLICT`, so a source
that had missed the acknowledgement stopped for good. The soak found it in 3 seeds with a 5 s retention, such as 1550406 at 99d0a1b.
The opposite error existed too: a resend without rows was acknowledged over trimmed rows.

All five cases of `TrimmedResendTest` failed at b29907f. An identical resend got "CONFLICT ... it overlaps committed rows before
..., which are no longer retained", and the empty one in `otherRowsAreAConflict` was acknowledged.

## Options

| Option | Verdict |
|---|---|
| Acknowledge whatever lies in a trimmed span | Acknowledges rows that never entered the record. |
| Trim only below each source's oldest unacknowledged segment | A source that hears nothing pins the disk, and one that restarts or uses HTTP reports nothing. |
| One cumulative digest per stream | Constant size, but it compares only a resend of the whole stream. |
| Every segment's digest, for good and replicated | About 55 bytes per segment, or 95 MB a day for one site at 20 segments/s. It defeats the retention, and still cannot compare a resend that splits a segment. |
| A reply that says "committed, not compared" | Always possible and always true, but every existing source must learn it, even for the ordinary lost acknowledgement. |
| Recent digests as a local cache, and that reply for the rest | Chosen. |

Digests are sums, so a resend that joins whole segments is compared too. Because the reply `TRIMMED` backs them, the digests need
no replication and no repair: a missing or damaged file only weakens the answer. They cover 262,144 entries, just above the
250,000 segments that a source may have outstanding.

A comparison must know that it has seen every segment of the span, or a subset of the rows would pass. Each file therefore names its
range of indexes and the end of all earlier rows, and the ranges must form a chain up to the retained log.

`ingest` continues after `TRIMMED`, but exits with 1 at the end, since 0 means that every row is acknowledged. Segments from its own
spool are the exception: no other content can have been sent for them by that agent.
