# N2547: A node that could not write counted as healthy for query replicas, and in `status`

Status: fixed

Found by the operator tester, a model, as drains that never ended, with [N2548](N2548-hung-monitor.md) and [N2549](N2549-unwritable-replica-suspends-retention.md). With hung syncs a node was `ready`. New queries were placed on it, its replicas stayed for
good, and as its region's monitor it kept the replicas of lost nodes from being replaced. The same held for a full disk, apart from the status.

**Cause.** Those decisions asked only whether a node answers.

**Fix.** `DiskProbe` keeps one state per node: full, or stalled if syncs are pending and none has completed for 4 s. The node logs each change, and gives the state in its ping and as `disk_problem` in the status.

| Decision | Use |
|---|---|
| Placement of a query, and the target of a replacement, move or drain | Avoids the node like one that is down |
| Its replicas | Move after 60 s. They are not treated as lost, since one may have the only copy of a record. |
| A region's monitor | The next node takes over |
| `nodes check`, a new ingest member | Wait for a test sync of the same probe |
| An ingest member | Compares its syncs with its peers', so that uniformly slow disks evict nobody |

**Limit.** An idle node meets a stall with its next write, such as any change of the catalog.

**First attempt.** A test sync with each ping cost every idle node a write, and showed a stall up to 10 s later. The order of the simulated events changed with it, and four overload seeds then missed a budget.

**Tests.** `UnwritableDiskTest.statusNamesTheProblemAndTheReplicaMovesAway`, `.newQueryAvoidsANodeThatCannotWrite` and `.lostReplicaIsReplacedWhileTheSyncsOfItsRegionsMonitorHang`.
