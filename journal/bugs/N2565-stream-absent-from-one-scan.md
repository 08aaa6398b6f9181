# N2565: a tentative version has a stream in one scan of a table, and lacks it in another

Status: fixed

- **Found by** the lead developer, a model, with soak seeds 91000049, 94000655 and 94000735.
- **Symptom.** A `ROLLUP` has two scans of one table. A version's totals included rows that its groups lacked, so it was the result over no subset of the input.
- **Cause.** Each scan has its own selection, so the rows of a new query can be buffered for one before the other. Lanes omitted streams by scan.
- **Fix.** A stream is unbuffered, unavailable or awaited for all scans of its table together.
- **Test.** `ScanInputsTest.streamThatOneScanOfATableLacksIsAbsentFromTheOther`.
