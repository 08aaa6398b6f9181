# N2549: A replica that could not write suspended its table's retention for good

Status: fixed

Found by the operator tester, a model. The replica kept reporting its last durable checkpoint, so the logs of the healthy members grew without a limit.

**Fix.** The replicas of a node that [cannot write](N2547-unwritable-node.md) move away after 60 s, and `status` names the node.

**Test.** `UnwritableDiskTest.statusNamesTheProblemAndTheReplicaMovesAway`.
