# N2685: An agent that was killed during an outage did not wait for the producers

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. The broker was paused for 30 s, and 831 of 1,306 rows were late.

**Cause.** The leader epoch was unchanged, and the wait of [N2067](N2067-restart-with-the-broker.md) is stored in Kafka, which was down.

**Fix.** The machine's state records whether an outage or its wait is in progress. If so, the next run counts the age of its boundary as an outage.

**Costs.** The state file `outage-TOPIC_ID.v1.json`. An outage that no agent of this machine has seen belongs to [U2](U2-backlogs-after-a-kafka-outage.md).

**Tests.** `KafkaLossTest.anAgentThatIsKilledDuringAnOutageWaitsForTheProducers`.
