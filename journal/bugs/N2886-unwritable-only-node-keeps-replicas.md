# N2886: the only node of a region kept its replicas although it could not write

Status: fixed

- **Found by** the tester of the record's fixes, a model.
- **Symptom.** Its replica stayed, and suspended the retention of its input without a limit.
- **Cause.** Replicas move within their region, and to another only from a region that does not answer.
- **Fix.** A region without a writable node counts as lost, after the same 15 minutes. The replicas move back when it can write.
- **Test.** `UnwritableDiskTest.regionWhoseOnlyNodeCannotWriteCountsAsLost`.
