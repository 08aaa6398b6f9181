# N2600: After one partition had lost records, every start of the agent failed

Status: fixed

Found by the truncated topic of `AgentFaultTest`, seed 7. The agent ended with a conflict, where the manual says that it continues after a gap.

**Cause.** The group's offsets lag the committed rows by up to a second. The intact partitions repeated their share of those rows, which the agent sent as whole spans.

**Fix.** Unless every partition begins at offset 0, a topic repeats no span before the time that all partitions cover.

**Costs.** Those rows go to `TABLE.rejected.jsonl`, although the record has them, since the agent cannot tell. If every partition begins at offset 0, the topic still counts as a repetition, and needs `--resume`.

**Tests.** `KafkaLossTest.theRowsThatAnIntactPartitionRepeatsDoNotContradictTheRecord`.
