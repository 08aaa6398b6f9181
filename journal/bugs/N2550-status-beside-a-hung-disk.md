# N2550: `status` misreported a query and the catalog beside a hung disk

Status: fixed

- **Found by** the operator tester, a model. 322e186d has it too.
- **Symptom.** A query whose subscribers were stable was `tentative`. With one more voter down, the catalog was available although statements got 503.
- **Cause.** `QuerySummary` took the replica with the latest computed frontiers, and the first by name at a tie. A leader keeps its role while a follower answers without syncing.
- **Fix.** A replica whose stable output waits for its own disk ranks below the others. The catalog is reported as unavailable if a voter's disk is stalled and the other reachable voters are no majority.
- **Unchanged.** `stable_frontier` is the end of the computed record. If only the hung replica is left, the state is `tentative`, and `missing` has the time up to which it has delivered.
- **Tests.** `UnwritableDiskTest.queryIsStableInTheStatusWhileOneReplicaCanDeliver` and `.catalogIsUnavailableInTheStatusWhileOneVoterIsDownAndAnotherCannotSync`.
