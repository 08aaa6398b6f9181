# N2064: Records that compaction deleted unread left no gap

Status: fixed

Found by the connectors tester, a model, on real processes. 502 of 627 rows were missing, with exit code 0.

**Cause.** An offset without a record counts as that of a control or aborted record. A consumer cannot tell them apart.

**Fix.** A compacted topic is refused, at the start and every 5 s. Without the operation `DescribeConfigs`, the policy is unknown, and the command fails at a skipped offset before a record with a key. A compacted topic accepts no record without one.

**Costs.** Transactions with keys need `DescribeConfigs`. Refusing every unknown policy would exclude public brokers that permit only reading.

**Not covered.** A topic that is compacted only between two checks of an agent has the offsets of one with transactions. A refusal is remembered ([N2523](N2523-gap-after-compaction.md), [N2863](N2863-hidden-compaction-is-forgotten.md)).

**Tests.** `KafkaLossTest.aCompactedTopicIsRefused` and `PartitionReaderTest.aSkippedOffsetBeforeAKeyMayBeACompactedRow`.
