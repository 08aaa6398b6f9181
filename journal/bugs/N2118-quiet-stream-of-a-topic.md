# N2118: A restarted `ingest --topic` forgot a quiet stream

Status: fixed

Found by the connectors tester, a model, on real processes. Stable output stopped.

**Cause.** An input's streams were found only in spools, and a topic has none.

**Fix.** They also come from the stored histories that have its id, as soon as that is known.

**Costs.** On another machine, the command still needs `--stream`, `--site` or `--all-streams`.

**Tests.** `KafkaLossTest.aRestartAdvancesAQuietStreamOfTheEarlierRun`.
