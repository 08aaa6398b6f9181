# N3040: The verification of fetched records stalls a topic with many partitions

Status: open, without a test

- **Found by** a tester of the agent's fixes, a model, on real processes.
- **Symptom.** With 100 partitions, the frontier was 10.5 s old in a restart of Kafka, against 3.5 s at 322e186d. No row is lost.
- **Cause.** The fix of N2980 verifies each partition after every new connection, for about 0.1 s each. It stays, since N2980 was a loss.
