# K4: One row with a wrong year expired a history

Status: fixed

**Found by.** Known from the project's journal and docs.

**Symptom.** A row of 2026 in a replay of 2019 removed all 60,000 rows of a record, and 96 of 100 minutes of the table.

**Cause.** The retention counted back from any frontier that the clock had passed.

**Fix.** `RetentionHorizon` advances faster than real time only on the evidence of a row in the older half of the retained span.
Rejected: refusing the row (gaps are legal), keeping all rows for a retention of real time (a backfill fills the disks), and
ignoring the newest row (two wrong rows defeat it). Cost: rows before a gap longer than the retention stay for up to one more
retention after each restart.

**Test.** `HistoryRetentionTest.wrongYearExpiresNothingBeforeTheRetentionHasPassed`. `TemporalJoinTest` relied on a boundary
alone to expire a reading; it now sends a later reading too, and keeps its assertions.
