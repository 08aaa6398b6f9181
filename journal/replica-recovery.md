# When a replica counts, and how replicas are compared

## Eviction

Replacement was tested only against invented statuses. Reading it against the real host showed four defects:

| Defect | Change |
|---|---|
| The old replica was evicted by the new one's stable frontier, which is in memory. | Statuses carry the durable checkpoint, and eviction compares those. |
| The record of a dropped query was never given a new replica. | Its last stage is replaced like any other. |
| A replica that was down at `DROP QUERY` kept a shorter record for ever. | Replicas of a dropped query ask their peers every 10 s. |
| A peer that was still starting answered "not ahead", after which an empty replica stopped asking. | The peer closes the session, which is retried. |

The first simulation of a query's `retention` found another: a subscription without `from` failed if a tentative event arrived before it
had learned where the record begins. It now starts again there unless it has delivered a stable event, and keeps its tentative spans.

## Digest

The digest is the sum of the row hashes, so segment edges do not matter, and it is part of the checkpoint. Replicas are at different
frontiers, so they need a common time at which to compare.

| Option | Verdict |
|---|---|
| The consumer compares the two copies of each segment | Edges differ, it drops the second copy undecoded, and backlog comes from one replica only. |
| Recompute the digest at the peer's frontier from the log | Reads and decodes blocks, and the log may be trimmed. |
| Keep the sum at the last 128 whole seconds that a bucket crossed, and at the end | Chosen. It costs one call per pair of nodes every 5 s. |

The sum is cumulative, so a difference in a span that was never compared shows at the next common time. Detection takes up to two
periods, and the output of those seconds has already been delivered. Scans are not compared: their partial states are not canonical.
