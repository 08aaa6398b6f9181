# N194: constant text exhausted the heap of the planning node

Status: fixed

Found by the size tester, a model. `EXPLAIN` of 400 calls like `REPEAT('x', 1000000)` ended a catalog voter with `OutOfMemoryError`.

**Cause.** Compiling the plan folded each call to a constant (`Terms.foldConstants`), which no limit counted.

**Fix.** A call whose text is longer than both 256 bytes and its arguments is not folded, so the limits on computed text apply to it.

**Cost.** Such a call is evaluated for each row.

**Test.** `RequestMemoryTest.longConstantTextIsPlannedInBoundedMemory`.
