# K3: A dropped query's record ended before delivered rows

Status: fixed

- **Found.** It was known from the project's journal, docs and tests. Two testers, both models, showed it: 292 of 304 rows after a crash, and 10 of 40 after a long split.
- **Cause.** The record ended at the furthest frontier that its replicas reported. A restarted replica has lost its unsynced output, and an
  evicted one is not asked. A failed query was dropped without any drain.
- **Fix.** Each replica reports whether its frontier is final (`FrontierFinality`). If one is not, does not answer or is evicted, a voter
  commits a fence, and makes it the end of the record in the transaction that resolves it (`DrainFencer`). Every drop has a drain.
- **Rejected.** Reading the ingest frontiers without a fence: a replica that was cut off delivers more until it gets the catalog. A fence in
  every `DROP QUERY`: the statement would fail in a split, and a backfill would have to finish.
- **Cost.** In those cases the record ends some seconds after the statement, or at healing, and the query first computes its backlog.
- **Tests.** `StoppedRecordTest.dropAfterACrashKeepsTheRowsThatWereNotSynced` and `EvictedRecordTest`.
