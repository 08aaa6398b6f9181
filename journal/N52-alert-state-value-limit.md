# N52: many tentative rows made a state file unusable

Status: fixed

The clients tester, a model, found it. At 376,000 rows of 60 columns, every run failed.

**Cause.** A snapshot encoded all rows as one batch, which holds at most 8,388,608 values.

**Fix.** Snapshots use `DividedBatchCodec`, which was introduced for large segments (format `AALT` 3).

**Test.** `AlertStoreTest.stateHoldsMoreValuesThanOneEncodedBatch`.
