# N2067: An agent that restarted with its broker did not wait for the producers

Status: fixed

Found by the connectors tester, a model, on real processes. Up to half of the rows were late.

**Cause.** At a start, `--max-lag` was suspended only for the lag.

**Fix.** The time since Kafka last answered a run of the group counts as an outage or, if no commit has that time, the age of the group's boundary. Each commit also stores the end of a current wait.

**Costs.** A restart delays the boundary by its downtime, at most 2 minutes.

**Tests.** `KafkaLossTest.anAgentThatRestartsWithItsBrokerWaitsForTheProducers` and `.aSecondRestartContinuesTheWaitForTheProducers`.

**Failed attempt.** The age first counted from the acknowledged time, which is committed only once per second. An agent that was killed just after its first output then waited the whole 2 minutes. Each boundary of the clock is committed before it applies, so the latest of those counts.
