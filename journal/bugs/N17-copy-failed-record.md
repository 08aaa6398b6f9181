# N17: An erased replica never copied a failed query's record

Status: fixed

- **Found by** the dataflow tester, a model: erasing the replicas in turn left 0 of 100 rows.
- **Cause.** A replica sent output only together with its state in memory, which a quota failure discards.
- **Fix.** A stopped replica sends its saved checkpoint and all of its output. The replicas of a failed query ask their peers every 10 s.
- **Test.** `StoppedRecordTest.erasedReplicasCopyTheRecordOfAFailedQueryInTurn`.
