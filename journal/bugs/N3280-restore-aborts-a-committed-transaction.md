# N3280: After a restore of Kafka that aborts a committed transaction, the agent exits at every start

Status: open

- **Found by** the Kafka tester, a model, on real processes. The copy of the broker has an open transaction, and later records of another producer. The transaction commits, and the agent commits all rows. After the restore, Kafka aborts it, and each start exits with "other rows are already committed".
- **Cause,** from reading. `LogValidator.findDivergence` puts the loss at the end of the last intact epoch, but the aborted records before it are lost too. The replay lacks them, and counts as an exact repeat.
- **Workaround.** `--resume`.
- **Not examined.** From reading, rows of that transaction which the cluster had not yet acknowledged may be missing before the gap.
- **Proposed fix,** not tried. If the partition has a transactional producer, the loss begins anywhere from the group's offset to the epoch's end. That widens the gap of every truncation in such a partition.
- **Test.** `LogValidatorTest.theLossIncludesATransactionThatWasOpenInTheCopy` is expected to fail.
