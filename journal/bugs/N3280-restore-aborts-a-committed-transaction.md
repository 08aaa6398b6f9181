# N3280: A restore of Kafka that aborts a committed transaction loses rows without a gap

Status: open, only if Kafka has forgotten the transaction's producer

- **Found by** the Kafka tester, a model, on real processes, as a conflict. The fixer, a model, then reproduced the loss on real processes.
- **Symptom.** The copy of the broker has an open transaction (rows 10 and 11), and later records of another producer (12 to 15). The transaction commits, and the agent fetches all rows. After the restore, Kafka aborts it.
  - If the cluster had acknowledged the rows, each start exited with "other rows are already committed".
  - If it had not, since its node was down, the stable record had rows 9 and 12, lacked 10 and 11, and the gap began only at 15.
- **Cause.** `LogValidator.findDivergence` put the loss at the end of the last intact epoch, but the aborted records before it are lost too.
- **Fix.** If the partition has a transactional producer, the loss begins anywhere from the group's offset to the epoch's end. A producer whose first transaction is still open counts as transactional too.
- **Cost.** In such a partition, the gap of every truncation includes the unacknowledged rows that Kafka still has. With `--on-gap abandon` they go to `TABLE.abandoned.jsonl`. The message names the group's offset as the start of the loss.
- **Checked** once each on real processes, with the former agent beside the new one. The former failed and the new one passed in four cases: the conflict, the loss, the loss with an abort after the agent's restart, and the loss of only the commit marker.
- **Still open.** The broker forgets a producer after `producer.id.expiration.ms`, by default a day. If the agent first starts after that, the loss is as before; this was reproduced with 8 s. From reading, so is the conflict, and a timeout of `DescribeProducers` has the same effect.
- **Proposed fix,** not tried. Compare a `read_committed` with a `read_uncommitted` scan from the group's offset to the epoch's end, and begin the loss at the first aborted record. That also narrows the gap.
- **Test.** `LogValidatorTest.theLossIncludesATransactionThatWasOpenInTheCopy`, which failed before the fix. No test covers the producer with an open first transaction. `theLossIncludesTheTransactionOfAForgottenProducer` is expected to fail.
