# N406: a restored catalog has replicas on a node that the inventory lacks

Status: fixed

**Found by** the operator tester, a model. After the restore of a backup from before a node's removal, its replicas were not replaced, `nodes drain` did not know it, and
`CREATE QUERY` could fail. Nothing was lost.

**Cause.** Monitors watched only the nodes of `cluster.yaml`, and placement and ingest took each replica's region from that file.

**Fix.** Every monitor also watches the nodes that have replicas but are not configured, under the usual rules for eviction. Such a node has no region, so it joins no
ingest set. `nodes list`, `drain` and `remove` know it while it holds replicas or is draining.

**Tests.** `ReplicaReplacerTest.replicaOnANodeThatTheConfigurationLacksIsReplaced` and `RemovedNodeTest.unconfiguredNodeBlocksNoQueryAndCanBeDrainedAndRemoved`.
