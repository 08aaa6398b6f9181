# N2523: The remedy for a compacted topic committed the compacted span

Status: fixed

Found by the clients tester, a model, on real processes. After the operator had set `cleanup.policy` to `delete`, as the error says, 511 of 993 rows were missing without a gap.

**Cause.** The refusal of [N2064](N2064-compacted-topic.md) stored nothing, so the next run took the offsets as a proof.

**Fix.** The agent commits the refusal with the offsets before it fails. The next run takes each offset without a record, up to the end of the topic at its start, for a loss. A topic that has lost nothing continues without a gap.

**Costs.** Transactions within that range leave gaps too.

**Tests.** `KafkaLossTest.offsetsThatWereSkippedWhileTheTopicWasCompactedLeaveAGap`, and the compacted topic of `AgentFaultTest`.
