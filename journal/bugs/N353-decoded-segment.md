# N353: a segment of millions of small values can stop a node

Status: fixed

**Found** by a developer, a model, while [testing the limits](../limits-tested.md). In 3 of 8 runs, a node with a heap of 256 MiB exited with an
`OutOfMemoryError` before it acknowledged a segment of 4,194,304 rows and two columns. The node had just run and purged queries near their
quotas. A new node survived the same segment in each of several runs.

**Cause.** The segment has 8 MiB when encoded, and 64 MiB when decoded. Admission and the caches held it whole, and its digest took 32 MiB more.
Heap histograms after each test of `DataLimitTest` showed 16 to 22 MB, so purged queries are not retained. A purged query's reference table was
([N402](N402-purged-reference-table.md)).

**Fix.** A segment of over 1,048,576 values stays encoded (`BatchRanges`). Validation, filling, cutting, comparing and reading decode 65,536 values at a time, and a
step skips the ranges outside its span. The stored format is unchanged. `StepMemory` divides a step whose rows are not evenly spaced.

**Cost.** Such a segment is decoded three to five times at its admission. One with compact columns, which cannot be read in ranges and which no client sends, is refused.

**Tests.** `SegmentSizeTest`, `BatchRangesTest`, `DataLimitTest.segmentHasALimitedNumberOfRowsAndValues` and `.unevenlySpacedRowsAtTheLimitAreReadInSteps`, and `ReplicatedLimitTest`.
