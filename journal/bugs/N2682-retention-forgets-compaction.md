# N2682: After the retention, the agent forgot that a topic had been compacted

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. 308 of 1,338 rows were missing outside any gap.

**Cause.** An offset before the start of the log was replaced together with the refusal of [N2523](N2523-gap-after-compaction.md). An expired group lost it too.

**Fix.** The new checkpoint keeps the later losses and the fetched end. The machine's state also keeps the refusal, which then applies to each group without a position.

**Costs.** The state file `compaction-TOPIC_ID.v1.json`.

**Tests.** `PartitionCheckpointTest` and `KafkaLossTest.offsetsThatWereSkippedWhileTheTopicWasCompactedLeaveAGap`.
