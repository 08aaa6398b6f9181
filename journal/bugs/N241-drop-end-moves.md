# N241: A dropped query's record grew after its subscribers had ended

Status: fixed

- **Found by** the tester of the reader fixes and the history tester, both models: subscribers ended at 156.3 s, but the record at 158.0 s.
- **Cause.** The replicas announced the drop as soon as they had stopped. If one died before the voters asked for its frontier, the end moved to a [fence](K3-dropped-record-end.md).
- **Fix.** A replica announces the drop only when the end is final in the catalog.
- **Cost.** Subscriptions end about 3 s later, and are `stalled` meanwhile.
- **Test.** `LostReplicaRecordTest.recordOfADroppedQueryEndsWhereItsSubscriberEnded`.
