# Fences: what limits a query, and what a statement may block

## Problem

Stream creation and the statements on queries each had their own rule for how far a fenced query can have come. Five bugs were in those rules or beside them.

| Bug | Symptom |
|---|---|
| N808 | With its event stream closed, a temporal join was stable up to the boundary of its versions. If that was over a minute ahead of the clock, the join ignored the next stream and emitted empty stable spans. |
| N814 | A statement fenced every partition of a table. While one was cut off, the other fences stopped all readers' stable output for 10 s. |
| N815 | A replaced version that was dropped had to reach the latest event time, so a site that was down kept its subscriptions open. |
| N654 | A replaced version over a paused stream never reached a boundary that came from its successor's table. |
| `latest` | It was the beginning if no partition answered, so a new query alerted on all history. |

## A temporal join between two event streams

| Option | Result |
|---|---|
| Start the stream at the boundary of the versions | This was N163: the table refuses an hour of rows, for every query. |
| End the record with the event streams | True, but a nightly pipeline would have to create its query again each night. |
| Let the join read the stream from its own frontier | The record silently lacks rows. |
| Hold the stable output at the last event row | The last window of a night would not appear before the next night. |
| **Hold it after the last result** of the closed streams | Chosen. The next stream starts at most one window after the last row, and no clock is involved. |

The limit is `QueryPlan.computeResultEnd` of the streams' last row. It does not apply to a version whose record has an end, since that must be reached.

A join of an earlier release can already be stable up to its versions. `PlanCheckEntry.awaitsEventStream` tells the two apart. Without it a new
stream would start before delivered output after an upgrade, and the replicas could differ.

## One rule, probed first

`FencedQuery` computes the limit for `CREATE STREAM`, replacements and drops. Only partitions in which a query reads a stream limit it, so only those are fenced.

A plain reachability probe did not suffice for `CREATE STREAM`, which learns from one fence whether it needs more: the home partition's fence would stay open while it probed the others.
So a probe returns what the fence would, and the statement makes the same decisions twice, first without logging. That costs one more round trip per step.
A partition that fails between the probe and the fence still blocks the others for 10 s, once.

A replacement of a temporal join now fences its versions too, and so needs their partition.

## The end of a dropped version

The drain ends at the output limit, which needs no further input. The price is a gap if the old version's input lagged and its successor, which reads other
streams, already has output. Waiting instead would bring N815 back for the likeliest case, a replacement that leaves the failed site out. Readers get an error at the gap, with the time from which they can read on. The gap is [filled](bugs/U9-gap-after-drop.md) once its input arrives.

## `latest`

Requiring every partition would refuse all new queries during a split. A silent partition is ignored only if another has an active stream with input. Otherwise the statement fails.

## Tests

`SuccessorStreamTest`, `StatementInOutageTest` and `LatestStartTest`. `soak --streams` draws temporal joins whose versions are a day ahead, and `soak --lifecycle` keeps a source down until the subscriptions of a replaced and dropped query have ended.
