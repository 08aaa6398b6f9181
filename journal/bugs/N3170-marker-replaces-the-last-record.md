# N3170: A restore went unnoticed if a transaction's marker had the offset of the last fetched record

Status: fixed

- **Found by** the fixer of N2983, a model, from reading. A test on a real broker confirmed it.
- **Symptom.** The lost rows were in no gap.
- **Cause.** The check looked for a record that differs from the fingerprint. A consumer returns no record for a marker.
- **Fix.** An offset without a record counts as replaced if the partition has a transactional producer or, since [N3280](N3280-restore-aborts-a-committed-transaction.md), the topic is not known to have been compacted.
- **Failed attempt.** Counting every such offset took a compacted record for a truncation.
- **Costs.** If a topic with transactions is compacted, the gap can be longer than its missing records.
- **Test.** `KafkaLossTest.aRecordThatATransactionMarkerHasReplacedIsLost`.
