# N994: The status of 30,000 streams and 200 queries failed

Status: three causes are fixed; the benchmark has not been repeated

- **Symptom.** `bench skywatch --nodes-per-region 3 --streams-per-site 500 --heap 1g --seed 43002` ended at a70f39b5 with `call get_status to node r02-n01 failed: the connection closed`. Its logs were not kept.
- **A cause,** found by a model in the stack samples of N2100. For each query, the diagnosis searched the list of absent sites once per stream, on the event loop. A stream without a site is its own site.
- **Fix.** `SiteMatcher` looks the site up in a set.
- **A second cause.** The diagnosis took several passes over all streams for each absent input of each query. With 30,000 streams, 200 queries and one absent region, a status held the event loop for 1.1 to 1.4 s.
  Each query also took passes over the fragments of all queries: 4.6 s for 5,000 queries.
- **Fix.** `StreamSummary` reduces the streams to the slowest of each site once per status, and the fragments are grouped by query.
- **A third cause.** While an output replica was silent, `RecordFrontier` listed and looked up the streams of each query.
- **Fix.** `ConfirmedFrontiers` passes over the streams once per status.
- **Tests.** `BlockerDiagnosisTest`, and `RecordFrontierTest.frontiersOfManyQueriesWithASilentReplicaTakeOnePassOverTheStreams`.
