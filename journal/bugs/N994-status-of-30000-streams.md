# N994: The status of 30,000 streams and 200 queries failed

Status: one cause is fixed; the benchmark has not been repeated

- **Symptom.** `bench skywatch --nodes-per-region 3 --streams-per-site 500 --heap 1g --seed 43002` ended at a70f39b5 with `call get_status to node r02-n01 failed: the connection closed`. Its logs were not kept.
- **A cause,** found by a model in the stack samples of N2100. For each query, the diagnosis searched the list of absent sites once per stream, on the event loop. A stream without a site is its own site.
- **Fix.** `SiteMatcher` looks the site up in a set. The cost is still that of queries times streams.
- **Test.** `BlockerDiagnosisTest`.
