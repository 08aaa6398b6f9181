# N485: quotas counted half of the heap of many small tables

Status: fixed

- **Found by** a developer, a model, when the test of N481 spent its time in garbage collection.
- **Cause.** Each window's table counted 512 bytes for its objects, whatever its columns. With one row per window, a top-N of six columns held 1,991 bytes
  against an estimate of 867, and 30 aggregates 7,000 against 3,555.
- **Fix.** `TopNTable` counts each column's objects, and `AggregationTable` each accumulator's. The estimates are now 2,147 and 6,835.
- **Test.** `StateEstimateTest.estimateCoversMostOfTheRetainedHeap`.
