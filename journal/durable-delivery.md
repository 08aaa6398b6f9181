# The delivered frontier is durable

## Problem

A failed query's replacement must begin at or after every stable row that was delivered, and should leave no gap. Output was delivered up to 10 s before its
sync, and its end was kept only in the boot memory. After a reboot ([N542](bugs/N542-failure-after-reboot.md)), or on a node that was down when the query was
created (N702), the end was unknown and the replacement was refused.

## Decision

The last stage delivers stable output only up to a frontier that its node has synced. The rows are not synced earlier than before, since they can be recomputed.

| Question | Options | Choice |
|---|---|---|
| Which stages wait? | All; the last | The last. Eight fsyncs in a chain would add up, and only the last stage delivers. Earlier stages keep their frontier in memory. |
| Which file? | A log with a sync marker; a snapshot; pages that are overwritten | Pages of one sector. The others take two fsyncs per commit and need free space. A sector write is atomic, so an invalid page is damage, never a torn write. |
| When does a commit start? | At once; at most every 25 ms | At once if none has started for 25 ms. A fast disk would otherwise get one fsync per step and replica. |
| What if the disk stalls? | Stop; deliver as tentative | Tentative, at the stage's deadline, with the cause `uncommitted`. Rows that are computed after their deadline wait a tenth of `max_delay`, at most 350 ms; otherwise every late stable row would be sent twice. |
| What does a missing entry mean? | Unknown; nothing delivered | Nothing delivered, once the file has been compared with the leader's catalog. The replicas that are assigned at that time are stored as unknown. That covers an empty disk and the data of an earlier release. |

## What a local sync cannot replace

The plan was to delete all inference. Two cases remain in which no surviving disk has the end: the loss of a replica's disk, and the eviction of a replica that has
recorded no failure. There the frontier is incomplete until the replica emits stable output for input that was sent later, and a replacement of a failed query needs a `start`.
So `FrontierFinality` and that refusal stay. `DeliveryRegister` and `FirstRunTracker` are gone.

If the end is known, but every replica has lost the rows and fails before it has recomputed them, the replacement is now refused too (N701). It had left a gap without saying so.

Trusting the file after a reboot was a guess too ([N830](bugs/N830-undetected-rollback-of-the-delivered-frontier.md)), so a reboot is a third such case.

A second attempt to delete `FrontierFinality` ended on paper. Something must make an incomplete frontier complete again:

| Instead of later input | Verdict |
|---|---|
| Nothing | After one reboot or eviction, every later failure of that query would need an operator's `boundary`, and every drop a fence. |
| A peer's frontier | The lost replica may have been ahead of that peer. |
| The committed frontier of the input, fetched after the loss | Sound, but it is the same inference with a call to every partition added. |
| A witness before each delivery | It would remove the inference, but stable output would need a second reachable node. |

## Cost

Six nodes in three regions on four shared cores, 24 filter queries with two replicas, one segment per 104 ms, eight HTTP subscribers. Three alternating runs of 15 s.

| | Before | After |
|---|---|---|
| Fsyncs per second, all nodes | 77, 79, 78 | 96, 94, 96 |
| Stable latency, median, ms | 77, 83, 73 | 85, 84, 81 |
| 99th percentile, ms | 133, 136, 143 | 164, 135, 159 |
| Tentative rows | 0, 0, 0 | 0, 0, 0 |

A first series at exactly 100 ms gave medians of 40 to 133 ms on both sides: it measured the phase of the members' tick. The bound is 40 fsyncs per second and node.
The cost on 36 or 300 nodes that share one disk was not measured.

## Tests

`DurableDeliveryTest` stalls and slows the replicas' disks. `FrontierFileTest` tears, damages, restores and rolls back the file. `FailureAfterRestartTest` has the statements.
