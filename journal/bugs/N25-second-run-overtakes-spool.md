# N25: A second run declared a spooled span empty

Status: fixed

Found by the connectors tester, a model. A second `ingest` started while the first waited out an outage. 311 of 500 rows were
lost.

**Cause.** Recovery skipped a locked spool, and the sender released refused segments.

**Fix.** `StreamLocks` gives each stream to one run per machine, and a second run waits. A refused segment goes to
`TABLE.rejected.jsonl` before its release. A run closes a recovered spool early if it holds rows of other streams, so that their
agents do not wait forever.

**Costs and limits.** A file for a hole now waits until the stream's agent ends. A waiting run that takes its streams from the
rows has already read up to 16 chunks, which are not spooled. Runs on different machines do not exclude each other.

**Tests.** `SpooledRowsTest.aSecondRunWaitsForTheRunThatHasItsStream`,
`SpooledRowsTest.theRowsOfARefusedSegmentAreStoredAndItsInputAddsNothing`.
