# N2841: each SELECT of a reference table leaves it inflated

Status: fixed. 322e186d has it too.

- **Found by** the tester of the operator's tools, a model, on a real process.
- **Symptom.** `SELECT COUNT(*)` of one table of 4 MB after the other ended a node of 256 MiB with 60 MiB of state, at the 29th.
- **Cause.** A catalog entry kept its decoded value until it was deleted. The tables of purged queries stayed too.
- **Fix.** The catalog refers to an inflated reference table softly. A query that reads it keeps it, and counts it under `reference_tables`.
- **Cost.** After the collector has freed a table, the next statement inflates it again.
- **Test.** `SharedHeapTest.referenceTablesThatWereReadOnceStayDeflated`.
