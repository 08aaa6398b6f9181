# N2885: the move of a replica without input never ended

Status: fixed

- **Found by** the tester of the disk fixes, a model.
- **Symptom.** Four of four idle queries kept a replica on a node with a full disk. The open move also stopped the load balancing of its region.
- **Cause.** Such a fragment writes no checkpoint, and `EvictionChecker` accepted that only on a draining node.
- **Fix.** It accepts it in any move of a query without a failed replica.
- **Test.** `UnwritableDiskTest.replicaThatHasHadNoInputMovesAway`.
