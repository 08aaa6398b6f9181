# N2501: `export` of a query that was dropped after a restart lacked delivered rows

Status: fixed

Found by the history tester, a model. All nodes were killed, and the query was dropped before its input was back. `export` exited with 0 and had 87 of 2,000 delivered rows.

**Cause.** Replicas that had all stopped counted as a proof of the record's end. They had stopped at their checkpoints, and the drain was still waiting for its fence.

**Fix.** During a drain that has not failed, the proof must be that of [N2500](N2500-final-replica-beside-recovering-peer.md), or the drain's final end. Until that end, `SELECT` names its stable frontier and not the drop.

**Test.** `LaggingRecordTest.replicasThatStopAtTheirCheckpointsDoNotProveTheEndOfADroppedQuery`.
