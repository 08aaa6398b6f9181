# N406: a restored catalog has replicas on a node that the inventory lacks

Status: open

**Found by** the operator tester, a model. After the restore of a backup from before a node's removal, its replicas were not replaced, and `nodes drain` did not know it. Nothing was lost.

**Cause.** Monitors watch only the nodes of `cluster.yaml`, and placement takes each replica's region from that file.

**Fix.** None was tried. The catalog would have to store the regions of its nodes, or placement and ingest would have to work without them.

**Test.** `ReplicaReplacerTest.replicaOnANodeThatTheConfigurationLacksIsReplaced` is expected to fail.
