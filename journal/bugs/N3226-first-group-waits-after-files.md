# N3226: The first group of a stream that had had files gave no output for 2 minutes

Status: fixed

- **Found by** the tester of the fixes of [U2](U2-backlogs-after-a-kafka-outage.md), a model, on real processes, without a fault. No row was lost.
- **Cause.** For a group without offsets, the age of any stream's boundary counted as an outage of Kafka.
- **Fix.** It does not count if this machine has set that boundary from another input than the topic.
- **Costs.** If another machine or a client has set the boundary, the agent cannot tell a first start from a lost group. It then waits once, at most 2 minutes, rather than make a backlog late.
- **Test.** `KafkaLossTest.aNewGroupDoesNotWaitForTheAgeOfABoundaryThatFilesHaveSet`.
