# U14: An outdated plan kept running while a replica was down, failed or moving

Status: fixed

Known from the journal, and reproduced in the simulation with one replica down.

**Cause.** The check waited for every replica, to see whether a stage had ended alone. The replacement waited for a final placement, which the new version inherits.

**Fix.** Only the verdict that a plan is current needs every replica. The new version inherits the placement as it is, without the extra replicas of unfinished moves and with the displacements. The usual rules then move its replicas.

**Remains.** A stored plan runs from the upgrade until its fence, and the leader handles two queries per second. The fence needs its partitions. Rows that were delivered cannot change.

**Test.** `OutdatedPlanTest.planIsReplacedWhileOneOfItsReplicasIsDown`. No test has a failed or moving replica.
