# N505: the status includes a cancelled version

Status: open

- **Found by** the record tester, a model.
- **Symptom.** After a future boundary is moved to an earlier future time, a healthy query's status has an absent fragment and a live frontier in the future. Rows are not affected.
- **Cause.** Probably `QuerySummary.listDueOutputs`, which keeps versions with an empty span.
- **Fix.** None was tried.
- **Test.** `CancelledVersionStatusTest`, expected to fail.
