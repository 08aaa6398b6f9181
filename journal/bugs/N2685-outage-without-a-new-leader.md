# N2685: An agent that was killed during an outage did not wait for the producers

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. The broker was paused for 30 s, and 831 of 1,306 rows were late.

**Cause.** The leader epoch was unchanged, and the wait of [N2067](N2067-restart-with-the-broker.md) is stored in Kafka, which was down.

**Fix.** Each commit has the time at which Kafka last answered, and the next run counts all time since then as an outage ([U2](U2-backlogs-after-a-kafka-outage.md)). A first fix stored a flag in the machine's state, which missed an outage that no agent saw.

**Costs.** Those of U2.

**Tests.** `KafkaLossTest.theTimeWithoutAnAgentCountsAsAnOutage` and `OutageTrackerTest.aRestartContinuesTheWaitOrCountsTheTimeSinceTheLastAnswer`.
