# N52: many tentative rows made a state file unusable

Status: fixed

The clients tester, a model, found it. At 376,000 rows of 60 columns, every run failed.

**Cause.** A snapshot encoded all rows as one batch, which holds at most 8,388,608 values.

**Fix.** Snapshots use `DividedBatchCodec`, which was introduced for large segments (format `AALT` 3).

**That fix was incomplete.** The tester's script, with 450,000 rows, then exhausted a heap of 2 GiB at every start: a snapshot copied all rows into one batch, stored them twice, and grew one array.
It now stores each row once, in parts of 1,024 rows, and is written in chunks. The open alerts are derived from the tentative rows.

**Test.** `AlertStoreTest.stateHoldsMoreValuesThanOneEncodedBatch`.
