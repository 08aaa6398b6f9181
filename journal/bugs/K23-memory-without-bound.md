# K23: memory has no overall bound

Status: the quotas share one budget. Keyed state [moves to disk](../sorted-runs.md). The rows of one timestamp, windows and sessions still fail at their quota.

**Found** in the journal ([memory-quotas](../memory-quotas.md), [request-memory](../request-memory.md)), and reproduced by the SQL tester, a model.

**Cause.** The quotas counted only the stable lanes of stages.

**Fixed parts.**

| Part | Change | Test |
|---|---|---|
| Tentative lanes, snapshots and scans | `LaneMemory`; see [N62](N62-restart-exhausts-heap.md) | `LaneMemoryTest` |
| Subscribers of a 20 MB window | They take turns (`SubscriberMemory`). A client that stops reading a large event delays the node's other large events. | `RequestMemoryTest.concurrentSubscribersReadAWindowNearItsQuota` |
| Rows of 40 kB | A scan's step is bounded in bytes. | `WideRowStepTest` |
| Replays of many queries | They take turns (`RecomputationMemory`). Counting a step's input once was not enough, since its state can be larger. | `NodeMemoryTest.replaysOfLargeWindowsTakeTurns` |
| Reference tables: 24 queries held 83 MB for one of 1.6 MB | Programs share the decoded table and its indexes. | `NodeMemoryTest.queriesOfOneReferenceTableFitTheHeapTogether` |
| One reference table of 4 MiB, or several | They are counted; see [N351](N351-reference-table-memory.md). | `DataLimitTest.referenceTablesAreLimitedInEncodedSizeAndInMemory` |
| Indexes of reference tables for range conditions and `ORDER BY` | They are counted, with 12 bytes per row. | The same |
| Input rows of one timestamp | Beyond an eighth of the heap, the query fails alone (`StepMemory`). Passing them to the operators in parts was rejected: a step reads its input before it runs on another thread, and holds it to repeat itself. | `DataLimitTest.inputOfOneTimestampHasAtMostAnEighthOfTheHeap`, `WideRowStepTest` |
| `LAG` and `ROWS` kept every key on the heap | Their state moves to files. | `DiskStateTest.stateOfGrowingKeysExceedsTheMemoryQuota` |
| 65,536 streams | None was needed any more. | `StreamLimitTest` |
| Caches of idle tables | They expire. | `NodeMemoryTest.idleTablesReleaseTheirCaches` |
| The sum of the quotas; the memory of each feed, table and checkpoint; steps that wait | They share two thirds of the heap; see [heap-budget](../heap-budget.md). | `HeapAccountingTest`, `SharedHeapTest`, `MemoryBudgetTest`, `WorkerSlotsTest` |
| An exception or an endless loop in the timer that enforces the quotas ended the node, and many discards took quadratic time | The replica restarts from its checkpoint. Each fragment is measured once, and once more per discard. | `MemoryGuardTest` |
| A redo exceeds a quota that the live run met | A step whose input could fill the quota is repeatable. `StateGrowth` is an estimate, not a proof. | `StepSizeTest.tablesOfTheTimestampsOfABacklogMayExceedTheQuota` |

**Open parts.** The query fails alone with an error that names the quota. A fix needs step input, panes and sessions on disk.

- The rows of one timestamp are one step, whatever their size up to that quota. Dividing them was rejected, as above.
- The groups of a window and the open sessions are on the heap.

**Test.** `WideRowStepTest.rowsOfOneTimestampAreReadInBoundedMemory` is expected to fail.

## Requests over many streams on a busy machine

In one CI run beside a soak and a cluster, the nodes of `StreamLimitTest` (in its status request) and of
`RequestMemoryTest.aCatalogThatIsFullOfWideTablesRefusesMoreAndSurvivesAllKindsOfRequestAtOnce` exited with `OutOfMemoryError`. With less load, each passed
4 of 4 runs on that code, 2 of 2 on a7e854ec and 2 of 2 on 5f09ed5e. The cause was not traced, and the tests are unchanged. One candidate: the 2 s timeout of a partition's
description ends a request's `ListingAdmission` while the description is still in memory.

The cause of these two failures is in [copies of large messages](../copies-of-large-messages.md), and is removed.

## One large segment through many queries

The stress tester, a model, stopped both nodes with one segment of 3 MB through 200 stateless queries. Each output was held by its feed, by the delivery gate and by the history of live segments.
A segment above 128 KiB now leaves the [feed's memory](N2087-stopped-readers-exhaust-heap.md) at once, and the other two hold it by a soft reference. A subscriber that had no credit
fetches it instead, which can make tentative rows late on a node that is nearly out of heap.
`LiveBroadcasterTest.subscriberWithoutCreditFetchesALargeSegmentWhoseMemoryWasNeeded` shows it.
