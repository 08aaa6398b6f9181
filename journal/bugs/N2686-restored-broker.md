# N2686: After Kafka was restored from a snapshot, the next run read nothing

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. It came with the fix of [N2521](N2521-group-loses-its-offsets.md).

**Cause.** The consumer was given the leader epoch of the machine's state, and ignored the broker's earlier one as stale.

**Fix.** A consumer of its own validates the fetched end.

**Costs.** A broker cannot tell where an epoch that it has never had diverges, so the records themselves are compared ([N2824](N2824-restored-broker-reuses-its-epoch.md)).

**Tests.** `KafkaLossTest.aLaterLeaderEpochOfThisMachineBlocksNoRun`.
