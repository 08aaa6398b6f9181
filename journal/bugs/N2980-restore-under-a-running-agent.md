# N2980: A running agent did not notice a restore of Kafka

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. It skipped 100 new records at old offsets, without a gap.

**Cause.** The last record of [N2824](N2824-restored-broker-reuses-its-epoch.md) was compared only at a start.

**Fix.** It is also compared after each poll during which the consumer has opened a connection, before the records of that poll count. A difference fails the command, and the next run leaves a gap.

**Costs.** One fetch per partition after each new connection, during which nothing is read. Its consumer lasts for the whole run, since a new one would need a broker of `bootstrap.servers`.

**Tests.** `KafkaLossTest.aRunningAgentNoticesARestoredBroker`.
