# N148: Dropping a failed query failed a healthy one

Status: fixed

- **Found by** the record tester, a model: a healthy query exceeded the node's quota just after the `DROP QUERY`.
- **Cause.** Since [K3](K3-dropped-record-end.md), the dropped query restores its state to compute up to a fence, and the node's quota then chose its victim by size alone.
- **Fix.** The quota stops the replicas of dropped queries and of repairs first. `ALTER QUERY ... RESUME` computes their output later.
- **Test.** `LateStatementTest.dropOfAFailedQueryDoesNotFailAnotherOne`.
