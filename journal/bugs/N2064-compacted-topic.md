# N2064: Records that compaction deleted unread left no gap

Status: fixed

Found by the connectors tester, a model, on real processes. 502 of 627 rows were missing, with exit code 0.

**Cause.** An offset without a record counts as that of a control or aborted record. A consumer cannot tell them apart.

**Fix.** A compacted topic is refused, at the start and every 5 s.

**Costs.** Without the operation `DescribeConfigs`, the policy is unknown and the topic is read. Refusing it would exclude public brokers that permit only reading.

**Tests.** `KafkaLossTest.aCompactedTopicIsRefused`.
