# N2863: A compaction that was refused without `DescribeConfigs` left no gap

Status: fixed

A lead of the tester of the agent's fixes, a model, from reading. The test reproduces it. The operator grants the operation and sets the policy to `delete` before the next run.

**Cause.** Only the refusal of a visible policy was stored ([N2523](N2523-gap-after-compaction.md)).

**Fix.** The refusal at a skipped offset is stored too, unless `DescribeProducers` shows a transactional producer. Storing it always was rejected: the first run of a topic with keys and transactions would turn its whole backlog into gaps.

**Costs.** Transactions of a producer that the brokers have forgotten leave gaps. A topic with transactions that is compacted only while its policy is hidden has the offsets of an intact one, as in [N2064](N2064-compacted-topic.md).

**Tests.** `KafkaLossTest.aCompactionThatWasRefusedWithoutItsPolicyLeavesAGap`, on a broker with ACLs.
