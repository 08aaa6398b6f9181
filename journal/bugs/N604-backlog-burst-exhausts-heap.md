# N604: a burst in a backlog stopped nodes

Status: fixed

**Found by** the operator tester, a model. With 256 MiB of heap, 44 MB of text in a window of `COUNT(DISTINCT text)` failed two queries when it was live.
As a backlog, it stopped nodes with `OutOfMemoryError`.

**Cause.** A long step near the quota runs beside a fork, from which it is repeated. All eight heap dumps show such a fork.

| Cause | Evidence | Fix | Test |
|---|---|---|---|
| A fork encoded, decoded and gathered all distinct text, so it held five copies. Partial output and merges made the same copies. | All dumps | A fork shares the dictionary until it inserts. An export makes one copy, a merge decodes 64 KiB at a time, and a count copies nothing. | `TextStateMemoryTest` |
| A failed scan kept its state, which no quota counted. | 51 MB in one dump | It is discarded. | `NodeMemoryTest.failedScansReleaseTheirState` |
| A recomputed scan bypassed the large-output slot of [N486](N486-burst-copies-exhaust-heap.md). | Two forks at once in one dump | It takes the slot. | `LaneTest.onlyALargeBackgroundStepWaitsForTheLargeOutputSlot` |
| A dictionary doubled from the length of its first value, so a fork could be larger than its original. A step may keep the size with which it began (N152), so repeated steps grew beyond the quota. | The test | The capacities are a fixed sequence, which grows by an eighth from 1 MiB on. | `TextStateMemoryTest.repeatedStepsDoNotGrowTheStateBeyondTheQuota` |

**Insufficient attempt.** A fork that shared the dictionary but still imported a snapshot stopped no node in three runs. It hashed all text for each
repetition. Even without that, the steps are halved until one timestamp exceeds the quota: on a saturated machine, the queries failed after 45 s, against 4 s live.

**Cost.** A dictionary of over 1 MiB is copied about eight times instead of once while it grows. A large recomputed step delays the node's other large steps,
and runs at the priority of live ones. Neither was measured. Steps whose small input expands in the operators can still overlap (K23).
