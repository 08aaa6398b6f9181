# N2529: A loss in only some partitions stopped every later run

Status: fixed

Found by the clients tester, a model, on real processes, for a truncation and for the retention. `AgentFaultTest` found it at the same time.

[N2600](N2600-intact-partition-contradicts-record.md) has the cause, the fix and the test.

An agent that outlives the loss with segments in flight is not affected: `KafkaLossTest.aLossInOnePartitionWhileSegmentsAreInFlightStopsNoLaterRun` passed without a change.
