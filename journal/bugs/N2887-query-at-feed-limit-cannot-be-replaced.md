# N2887: a query near the feed limit could not be replaced

Status: fixed

- **Found by** the history tester, a model.
- **Symptom.** `CREATE OR REPLACE QUERY` with an unchanged `parallelism` of 36 was refused, also for a failed query.
- **Cause.** `FeedLimit` counted the version that the statement replaces.
- **Fix.** It counts all but that one.
- **Cost.** Until the old version has finished, a node can have up to twice the limit.
- **Test.** `FeedLimitTest.queryNearTheLimitCanBeReplaced`.
