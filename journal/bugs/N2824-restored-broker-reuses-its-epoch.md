# N2824: After Kafka was restored from a copy, lost rows were in no gap

Status: fixed

Found by the clients tester, a model, on real processes. Every run failed with a conflict. With `--resume`, 21 rows were missing outside any gap.

**Cause.** Only leader epochs showed a loss, and a broker that starts from a copy uses its epochs again.

**Fix.** The machine's state also has the offset, timestamp and hash of the last fetched record, and the latest timestamp of all. If that record is replaced or cut off, the loss begins at the first record with a later timestamp than all fetched ones, or where the epochs diverge if that is earlier.

**Costs.** One more fetch per partition at each start, and the optional field `last_record` in `fetch-ends-TOPIC_ID.v1.json`. Another machine has no evidence, since the group's offsets are restored too. [N2983](N2983-restore-without-later-timestamps.md) has replaced the timestamps by the first record of each epoch.

**Tests.** `KafkaLossTest.aBrokerThatIsRestoredFromACopyLeavesAGap`.
