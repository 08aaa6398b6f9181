# A source that survives its own crash

## Problem

Unacknowledged rows lived in the source's heap and in temporary files. A kill during an outage lost all of them, and
standard input cannot be read again. Worse, the next `ingest` continued at the committed frontier and declared the lost
span empty. It also stopped reading at 64 MiB, about three minutes of one site.

## Decisions

**Sync before sending.** Sending first saves an fsync on the live path. But after a power loss the cluster could then
hold a span that the spool has forgotten, and the restarted source would send other rows for it. With a write-ahead
spool, its boundary is never behind the cluster's. The committed frontier cannot serve instead: live segments overtake the
backlog, so it can be minutes behind.

**Rows that wait for a boundary are spooled too.** They are the last `--max-disorder` of input, which on a quiet stream
may have been read hours ago. They have their own log: in the segments' log, which is deleted oldest first, they would
double the disk use of an outage.

**A recovered row cancels one equal input row.** A restarted producer either continues or replays, and the agent cannot
tell which if no boundary was sent. The price: two identical rows on either side of a crash count once. After a bad or
late row the waiting rows are discarded instead, because the user will correct the input.

**One directory per run, found by stream.** One per table would forbid concurrent ingests. Taking the first unlocked of
several would let one site's agent take another's spool, and the other would then declare its backlog empty. So a run
opens an ended run's spool when it first meets one of that run's streams.

**Temporary directories are locked, not named by process id.** Containers that share `/tmp` do not share process ids.

## Measurement

`ingest` with `-Xmx64m` read 6,680 rows/s of 50 streams from a pipe. Its only node was killed, and restarted after 10
minutes. Other work shared the machine.

| Minute of the outage | Live heap | Resident memory | Spool |
|---|---|---|---|
| 0 | 14 MB | 149 MiB | 11 MiB |
| 5 | 19 MB | 168 MiB | 98 MiB |
| 10 | 26 MB | 175 MiB | 185 MiB |

The producer finished on schedule. The backlog of 4.06 million rows was acknowledged within 8 s of the first
acknowledgement, and a query counted and summed all 4,275,200 rows exactly. The heap grows by 1 kB per unacknowledged
segment, so sending blocks at 250,000 segments, which is 3.5 hours of `ingest`.

A first run paused the node instead. It was discarded, because the node resumed early for an unknown reason.

## Not done

A restarted source needs a reachable node for the table's definition, so during an outage it reads nothing. A restarted
`--follow` reads its file from the start, so its live rows wait behind that comparison.
