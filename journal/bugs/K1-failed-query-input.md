# K1: A failed query's input was trimmed

Status: fixed

- **Found.** It was known from the project's journal, docs and tests. The recovery tester, a model, showed a gap of 3.8 days after `RESUME`.
- **Cause.** By design, a failed query held no input, so that it could not fill the disks.
- **Fix.** It holds its input as a running query does. The trim limits of its tables stand still too, since a replacement reads one lookback
  before the end of the record. The status names those tables.
- **Cost.** The ingest logs grow until an operator resumes, replaces or drops the query.
- **Tests.** `StoppedRecordTest.failedQueryResumesWithoutAGapAfterTheRetentionOfItsTable`. Two cases of `QueryFailureTest` asserted the trimming, and now assert
  that the input stays until the drop and that the replaced record is complete.
