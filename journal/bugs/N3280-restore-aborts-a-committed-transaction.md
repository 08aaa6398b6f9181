# N3280: A restore of Kafka that aborts a committed transaction loses rows without a gap

Status: fixed

- **Found by** the Kafka tester, a model, on real processes, as a conflict. The fixer, a model, then reproduced the loss on real processes.
- **Symptom.** The copy of the broker has an open transaction (rows 10 and 11), and later records of another producer (12 to 15). The transaction commits, and the agent fetches all rows. After the restore, Kafka aborts it.
  - If the cluster had acknowledged the rows, each start exited with "other rows are already committed".
  - If it had not, since its node was down, the stable record had rows 9 and 12, lacked 10 and 11, and the gap began only at 15.
- **Cause.** `LogValidator.findDivergence` put the loss at the end of the last intact epoch, but the aborted records before it are lost too.
- **Fix.** If the partition has a transactional producer, the loss begins anywhere from the group's offset to the epoch's end. A producer whose first transaction is still open counts as transactional too.
- **Cost.** In such a partition, the gap of every truncation includes the unacknowledged rows that Kafka still has. With `--on-gap abandon` they go to `TABLE.abandoned.jsonl`. The message names the group's offset as the start of the loss.
- **Checked** once each on real processes, with the former agent beside the new one. The former failed and the new one passed in four cases: the conflict, the loss, the loss with an abort after the agent's restart, and the loss of only the commit marker.
- **Test.** `LogValidatorTest.theLossIncludesATransactionThatWasOpenInTheCopy`, which failed before the fix.

## What that fix missed

| Case | Fix | On real processes | Test in `LogValidatorTest` |
|---|---|---|---|
| The broker has forgotten the producer, by default after a day, or `DescribeProducers` times out. | After a truncation, the agent counts the committed records from the group's offset to the truncation. An offset without one, or an open transaction, has the effect of a known producer. | With `producer.id.expiration.ms=8000`, the former agent lacked rows 10 and 11 outside any gap, and the new one none. | `theLossIncludesTheTransactionOfAForgottenProducer`, `theLossIncludesATransactionThatIsStillOpen` |
| A forgotten producer's marker has the offset of the last fetched record, as in [N3170](N3170-marker-replaces-the-last-record.md). Found by reading. | An offset without a record counts as replaced, unless the topic is known to have been compacted. | Not run with a forgotten producer. | `aFetchedOffsetWithoutARecordIsLostUnlessCompactionExplainsIt` |
| The copy is that of a stopped broker, and only the commit marker follows it. The abort marker then has the same offset and leader epoch, and every fingerprint is intact. Found by the fixer, a model. | The count of [N3425](N3425-restore-aborts-a-transaction-before-its-marker-is-fetched.md). | The former agent lacked rows 20 and 21 outside any gap, and the new one none. | `theOutcomeOfAFetchedTransactionIsVerifiedByTheNumberOfRecords` |

**Costs.** After a truncation, the unacknowledged records are fetched once more. If compaction has deleted the last fetched record, and no agent of the machine has
refused the topic for that, the gap begins at that record.
