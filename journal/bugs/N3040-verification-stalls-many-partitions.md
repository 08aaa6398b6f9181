# N3040: The verification of fetched records stalled a topic with many partitions

Status: fixed

- **Found by** a tester of the agent's fixes, a model, on real processes.
- **Symptom.** With 100 partitions, the frontier was 10.5 s old in a restart of Kafka, against 3.5 s at 322e186d. No row was lost.
- **Cause.** The fix of N2980 verified one partition after another. Each request waited behind the previous partition's prefetch, for `fetch.max.wait.ms`. A start did the same.
- **Fix.** Each request covers all partitions of a broker.
- **Test.** `KafkaLossTest.theFetchedRecordsOfAllPartitionsAreVerifiedTogether`.
