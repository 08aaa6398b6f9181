# Ingest commits run in the foreground, on one stream

## Problem

[Backlog ran on spare capacity](backlog-priority.md), and so did every commit behind it: a source's backlog, and each log entry
after it, travelled on `BULK`. A saturated loop gave those frames a fifth of its time at most, while late commits kept it saturated.
Lateness also added transmissions. With 4 MiB unacknowledged, a backup got each live entry twice and wrote it twice. A receipt that
was 150 ms late made the source and both backups send copies.

## Changes

Each has its own test in `IngestCommitPathTest`, in simulated time at 1 MB/s. A segment needs 3 transmissions.

| Change | Test | Before | After |
|---|---|---|---|
| Replication and a source's backlog use the foreground class `INGEST`. | `commitsABacklogWhileBackgroundTasksStarve` | No commit in 30 s | Under 5 s |
| One ordered stream, limited by connection credit and not by acknowledgements. The second session and the reorder buffer are gone. | `stalledSyncsDelayNoLiveRowsAndAddNoTransmissions` | 4.4 transmissions | Under 3.3 |
| A source hedges when receipts stop, or when the primary's link is slower than another member's. | `lateReceiptsAddNoTransmissions` | 8.5 transmissions | Under 3.3 |
| The primary admits backlog as commits return credit (`BacklogQueue`, `CommitWindow`). | `logsABoundedBacklogWhileNothingCommits` | All of it was logged | The window and 4 MiB |
| Throughput must not fall. | `commitsTheBacklogOfAMinuteAtLinkSpeed`: 58 MB after a split, and from a source | 0.8 s and 3.7 s | 0.7 s and 3.9 s |

Of the last two figures, 3 s are the delay after a long outage; the rest of the difference is the window's slow start. Entries, terms
and the commit rule are unchanged, so the [model](ingest-model.md) is too.

## The window

A live entry waits behind the backlog in its stream, so the window must be short in *time*.

| Option | Verdict |
|---|---|
| A fixed 4 MiB | 33 ms at 1 Gbit/s, but 3 s at 10 Mbit/s. Not built. |
| Follow the commit latency, as LEDBAT follows the round trip | Built first. On a busy node the latency is mostly noise, and shrinking the window for it is the same inversion again. Replaced. |
| Follow how far heartbeats on `LIVE` overtake the stream, measured at the backup | Chosen. Both connections share the two loops, and the disk has no part. |

The minimum of 8 KiB takes 40 ms at 200 kB/s. The maximum of 32 MiB is the former limit of a backup link. `INGEST` frames have 16 KiB, so that
one frame on a slow link does not look like a stall.

Wrong guess: that a target of 50 ms, plus one heartbeat period, keeps a live row within the 300 ms that the failover tests require. The window doubled
per round trip and overshot, and `sourceSendsLiveSegmentsBeforeItsBacklog` passed on its one seed until another change shifted the draws. Its scenario on 200 seeds:

| Target, ms | Growth per round trip | Median and worst delay, ms | Seeds over 300 ms | Seconds of backlog committed after 7 s |
|---|---|---|---|---|
| 50 | 100% | 311, 597 | 142 | 188 |
| 50 | 25% | 247, 389 | 9 | 176 |
| 40 | 25% | 222, 312 | 4 | 174 |
| **33** | **25%** | 206, 294 | 0 | 172 |
| 25 | 25% | 170, 307 | 1 | 161 |

On real processes the effect is unclear. A 45 s split of 4 regions at 50,000 rows/s ran once before and once after on each of three 8-core machines.
Late rows went from 136 to 0, from 3,945 to 1,613, and from 168 to **74,846**; the correction from 10.7 to 7.8 s, 12.7 to 11.5 s, and 9.7 to 16.7 s.

The margin is still thin. The figures below, and the [ten-minute split](ten-minute-split.md), were measured with the first row.

## Real processes

Sky Watch with 4 regions of 3 nodes on 4 cores at 70,000 rows/s, about 70% utilization, one 8-core machine per run. Unacknowledged
segments 70 s after a trigger of 30 s, which left about 13,000:

| Trigger | Before | After |
|---|---|---|
| All nodes paused | 16,769; 5,414 at an earlier commit | 4,870 and 5,215 |
| All nodes on one core | 15,477 and 18,158 | 3,289 and 9,792 |

None of these runs became stable in that time. After a region split of 45 s, the backlog was acknowledged by the sample at 5 s instead
of 10 s, with 39 late rows instead of 939 (one run each, with the first window).

## Wrong guesses

- **Foreground priority would be enough.** A saturated loop polled its sockets as rarely as 7 times in 5 s, and read 256 KiB per
  connection and poll: less than the live input. An `INGEST` connection between nodes now reads its whole credit in one poll. This
  was measured only together with the new window.
- **The 3 s delay of a source's backlog after a long outage could go.** Without it, two `uplink` runs of 25 s had 1,791 and 151,612
  late rows, because the backlog competes with scans that start cold. With it, three runs had 0, 0 and 168; five runs before the
  change had 0 four times, and 1,320. It stays until scans no longer start on demand.
- **Receipts that keep arriving need no hedge.** A primary behind a link with 1.5 s of delay then made rows late
  (`slowIngestMemberIsNotReadWhileAnotherIsCurrent`). Hence the comparison of transit times.

## Still open

- Later entries replace the [hedging](live-copies.md), the [elections under saturation](ingest-overload.md) and the [catch-up](backlog-transfer.md).
- A backup that catches up gets live entries twice, since otherwise they would wait for the whole outage.
- The partitions of two nodes share one `INGEST` connection, so one's catch-up can queue 4 MiB in front of another's live entries.
- Ingest shares its event loop and its four fsync threads with queries.
- In soak seed 205, revisions fill a subscriber's 8 KB of credit, and a skipped live segment arrives 10 s late. The seed passed
  before this change, with the same burst of revisions at another subscriber.
