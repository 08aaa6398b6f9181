# N255: a chunk with a damaged index and other damage kept its copy from opening

Status: fixed

**Found by** `ClusterFuzzTest`, whose seed hit other bytes once the records had grown. A node logged `Cannot open ingest partition` for good. No release has this bug.

**Cause.** Without an intact index, `ChunkSalvage` reads the records in order. It took the damaged index for one damaged entry, and decoded the summary after it as the
next. That threw, or for a chunk of under five entries invented one, so that the chunk overlapped its successor and was deleted.

**Fix.** The salvage recognizes the summary.

**Test.** `ChunkVersionTest.summaryAfterADamagedIndexIsNoEntry`.
