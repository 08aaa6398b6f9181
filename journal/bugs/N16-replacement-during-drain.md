# N16: Replacing a failed query during a drain left a gap

Status: fixed

- **Found by** the operator tester, a model: the replacement began 12 to 15 s after the end of the record.
- **Cause.** The replica that the drain added had no failure entry, so the query counted as running.
- **Fix.** A replica that is added to a failed fragment inherits the entry of the one that it replaces, in the same transaction.
- **Test.** `StoppedRecordTest.replacementOfAFailedQueryDuringADrainLeavesNoGap`.
