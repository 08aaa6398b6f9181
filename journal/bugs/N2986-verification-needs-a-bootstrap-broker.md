# N2986: The check for a restored broker waited for the bootstrap broker

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes, in 2 of 5 runs of a first version of [N2980](N2980-restore-under-a-running-agent.md). The agent sent nothing until that broker returned.

**Cause.** Each check created its own consumer, which knows only `bootstrap.servers`.

**Fix.** One consumer lasts for the whole run, and learns the topic's brokers at the start.

**Costs.** One more connection.

**Tests.** `KafkaFollowerTest.agentContinuesWithoutItsBootstrapBroker`.
