# N505: the status includes a cancelled version

Status: fixed

- **Found by** the record tester, a model.
- **Symptom.** After a future boundary was moved to an earlier future time, a healthy query's status had an absent fragment and a live frontier in the future. Rows were not affected.
- **Cause.** `QuerySummary.listDueOutputs` kept versions with an empty span.
- **Fix.** It omits them.
- **Test.** `CancelledVersionStatusTest`.
