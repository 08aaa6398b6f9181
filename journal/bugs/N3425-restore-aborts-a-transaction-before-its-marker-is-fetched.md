# N3425: A restore of Kafka aborted a transaction whose marker the agent had not fetched

Status: fixed

- **Found by** the connector tester, a model, on real processes.
- **Symptom.** A partition is paused for a slower one, after the agent has fetched a transaction's rows and before its commit marker. A restore aborts the transaction. Its rows were in no gap or, if the cluster had them, each start failed with a conflict.
- **Cause.** The fix of [N3280](N3280-restore-aborts-a-committed-transaction.md) applied only after a truncation of fetched offsets. Here the restored log has them all.
- **Fix.** The machine's state has the number of committed records from the first unacknowledged fetch to the fetch end (`FetchCounter`). Each start counts them again, for all partitions together. Another number, or an open transaction among them, makes them a gap.
  A running agent keeps the rows that it has fetched, so it does not count.
- **Failed attempt.** Storing the number only if the last fetched leader epoch had no record covered a replaced marker, but not one after the fetch end.
- **Costs.** A start fetches the unacknowledged records twice, the first time without parsing them. `fetch-ends-TOPIC_ID.v1.json` has the optional field `record_count`. As with the fingerprints, another machine lacks this evidence, and a topic that was refused as compacted is not counted.
- **Checked** once with the tester's script.
- **Test.** `LogValidatorTest.theOutcomeOfAFetchedTransactionIsVerifiedByTheNumberOfRecords`.
