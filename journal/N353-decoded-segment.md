# N353: a segment of millions of small values can stop a node

Status: open

**Found** by a developer, a model, while [testing the limits](limits-tested.md). In 3 of 8 runs, a node with a heap of 256 MiB exited with an
`OutOfMemoryError` before it acknowledged a segment of 4,194,304 rows and two columns. The node had just run and purged queries near their
quotas. A new node survived the same segment in each of several runs.

**Cause.** The segment has 8 MiB when encoded, and 64 MiB when decoded. Admission and the caches hold it whole, and no quota counts it. What held
the rest of the heap was not examined.

**Tried.** No fix. A segment should be validated and read in ranges of rows, which would also end the quadratic time of its steps.

**Test.** `SegmentSizeTest.admittedSegmentHoldsAtMostAnEighthOfTheDefaultHeap` is expected to fail. It shows the size and not the exit, which
depends on timing. For that reason `DataLimitTest` sends a node only a quarter of the limit.
