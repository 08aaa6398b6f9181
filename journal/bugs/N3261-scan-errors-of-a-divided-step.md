# N3261: The scan errors of a step with several chunks can count twice

Status: open

- **Found by** a tester of the runtime's fixes, a model, on real processes. It is the remainder of [U27](U27-alter-site-and-scan-errors.md).
- **Symptom.** After a backfill without a fault, on busy cores, `scan_error_count` was 214,928 for 200,000 errors, in one query of 3 of 6 runs. No row is affected.
- **Cause.** From reading: the scans process a step's whole input in its first chunk, which therefore has all errors. If another lane, replica or run computes the later chunks, it counts their errors again.
- **Not attempted.** The errors would have to be attributed to times, which changes the messages of lanes. Counting them in the last chunk instead would lose those of the chunks that the first run has computed.
- **Test.** `ScanErrorBackfillTest` restarts the nodes during such a step, and is expected to fail.
