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

