# N149: A dropped failed query's intact record was reported as damaged

Status: fixed

- **Found by** the record tester, a model: `export` failed, and a repair query ran the failing plan again.
- **Cause.** The [fence](K3-dropped-record-end.md) was stored as the end of the record, although the query fails before it.
- **Fix.** The record ends where its replicas stopped, and readers are told that the query failed there. The fence is kept as `maxEnd`, and only `RESUME` tries to reach it.
- **Test.** `LateStatementTest.droppedQueryThatFailedAfterARestartHasNoDamage`.
