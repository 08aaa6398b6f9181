# N22: A lost first block was skipped without an error

Status: fixed

- **Found by** the dataflow tester, a model: `export` exited with 0 and 6,000 of 8,000 rows.
- **Cause.** The fetcher reported a lost span as trimmed, and a reader from the beginning starts at the retained record.
- **Fix.** The receiver tells the two apart. A lost span is always an error that names the time from which the record continues.
- **Test.** `RecomputedRecordTest.lostFirstBlockIsRecomputedWithoutALaterStream`.
