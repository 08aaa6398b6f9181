# N192: `LATERAL` over a wide row stopped its nodes

Status: fixed

Found by the size tester, a model. 5,000 small rows, each joined to one row of 100 kB, ended both replicas' nodes with `OutOfMemoryError`.

**Cause.** The pairs that a join combines at once, and those that `FirstPairs` keeps, were bounded by count only.

**Fix.** All joins combine at most 2 MiB of pairs at once, judged by the widest rows of both chunks. `LookupMatcher` takes as many left rows as keep 2 MiB, and `FirstPairs` also compacts by size.

**Cost.** One wide row makes all batches of its chunk smaller.

**Test.** `RequestMemoryTest.lateralJoinRepeatsAWideRowInBoundedMemory`.
