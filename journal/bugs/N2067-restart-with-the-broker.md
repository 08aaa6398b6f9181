# N2067: An agent that restarted with its broker did not wait for the producers

Status: fixed

Found by the connectors tester, a model, on real processes. Up to half of the rows were late.

**Cause.** At a start, `--max-lag` was suspended only for the lag.

**Fix.** The age of the group's boundary counts as an outage, unless each partition still has the leader epoch of its last record. Each commit also stores the end of a current wait, since a second restart finds the new epoch.

**Costs.** A restart beside a quiet partition delays the boundary by its downtime, at most 2 minutes.

**Tests.** `KafkaLossTest.anAgentThatRestartsWithItsBrokerWaitsForTheProducers` and `.aSecondRestartContinuesTheWaitForTheProducers`.

**Failed attempt.** The age first counted from the acknowledged time, which is committed only once per second. An agent that was killed just after its first output then waited the whole 2 minutes. Each boundary of the clock is committed before it applies, so the latest of those counts.
