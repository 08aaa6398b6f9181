# Scans without a log, and how feeds travel

## Problem

200 queries in 12 regions are 2,400 scans. As ordinary fragments with two replicas they would need 4,800 output logs and
checkpoints, and new placements at each change of an ingest replica set. Their output is large: the whole WAN traffic is
about 90 MB/s.

## Options

| Option | Verdict |
|---|---|
| Scans as ordinary fragments | About 1,000 fsyncs per second at a 10 s checkpoint interval, and a second copy of most WAN traffic on disk. Estimated, not built. |
| No spool at the consumer either; fetch everything after healing | Redoes the healthy regions' scans. Not built. |
| A scan is a function of the ingest log, run on request by any member; the consumer spools | Chosen. |

Live segments are pushed without a guarantee, and a consumer fetches each gap. So a slow consumer holds no memory at the
producer, and failover, restart and correction use one mechanism. Stages take both copies of their thin inputs. See the
comparison below.

## Making the recomputation fast

Each row adds to the ones above it. The figure is the time from healing until all subscriptions are stable, in
`region-split` at full rate on 36 nodes with 256 MiB heaps, from single runs while other work shared the machine.

| Change | Split | Correction | What the profile showed |
|---|---|---|---|
| One background job per fetch on the event loop | 30 s | 53 s | The healed region's two members spent the loop on their own replicas' revisions. |
| Jobs on other threads, 12 at a time | 30 s | over 30 s | The threads were 90% idle: each step waited for a turn of the busy loop. |
| 96 at a time | 30 s | over 30 s | Reading the log took 20% of the loop, and the jobs 3%. The first and last step of each job had spans of their own, and evicted the shared ones. |
| One shared block at a time; a job continues across fetches | 30 s | about 11 s, with a tail of over 15 s | The scan's own stable lane chased the last 5 s in the background. |
| The stable lane skips to the tentative one | 60 s | 24 s | A full collection every 1 to 2 s on those members. |
| Blocks of 98,304 rows instead of 32,768, and a 512 MiB heap | 60 s | 11 s | The larger blocks alone gave 24 s. |

The 11 s did not hold with a longer warm-up, and live input then came late; see [baseline.md](baseline.md).

Wrong guess: that ordering background work by event time would be enough to make 200 jobs share their reads.

## Later changes

[one-redo-per-fragment.md](one-redo-per-fragment.md) removes the second chain's recomputation, [spool-quota.md](spool-quota.md)
bounds the spool, and [backlog-priority.md](backlog-priority.md) replaces the pacing.

## Hedged subscription against all replicas, between stages

Commit e1ac1f0 has the hedged form behind `-Daustralis.hedgeStages=true`: a stage reads its own chain, and adds the other after silence.
These are single runs of the 30 `transient_alert` queries on 36 nodes at 200,000 tuples/s, with 30 s of faults. The two variants ran side
by side on a shared machine.

| | All replicas | Hedged |
|---|---|---|
| `lossy`: p99 and worst latency | 475 and 557 ms | 494 and 618 ms |
| `crashes`: p99 and worst latency | 2,286 and 2,334 ms | 2,273 and 2,375 ms |
| `crashes`: tentative spans | 1,639 | 2,389 |
| WAN traffic without faults | 13.2 MB/s | 11.6 MB/s |

With 36 nodes every victim is also an ingest member, and the wait for commits hides any difference in latency. Hedging saves 1.6 MB/s and
gives 46% more tentative spans, so stages keep reading all replicas.

## Pre-aggregation against shipping shared input

Shipping was not built; this is arithmetic on measured sizes. Encoded, one copy of 10 s of traffic has these rates:

| | MB/s |
|---|---|
| The raw input | 18.4 |
| Scans of `sky_hotspot`, 30 queries | 26.1 |
| Scans of `site_cluster`, 24 queries | 4.5 |
| All other scans, 146 queries | 6.4 |

Pre-aggregating costs 11/12 of 32.5 MB/s per chain of the global queries, so 60 MB/s. Shipping costs 16.9 MB/s per region that hosts a
chain: 34 MB/s for two, 203 for all twelve. It wins only with three such regions or fewer, and only for `sky_hotspot`, whose groups are
nearly as many as its rows: 14 MB/s in all. In return both chains would repeat the scans, on the nodes of two regions, also in a
correction. CPU is the scarcer resource, so scans stay at the sources.
