# N292: a history copy counted as complete before its last chunk was durable

Status: fixed

**Found** by reading the code, while `soak --lifecycle` was aimed at history copies. No loss was reproduced.

**Cause.** A copied chunk enters the log when its rename begins. The member then reported a complete history, so the earlier holders could be
released. If that rename hung on every member until a power loss, the chunk would have been deleted as a temporary file.

**Fix.** The copy is complete only once the rename is durable.

**Test.** `HistoryLossTest.copyCountsAsCompleteOnlyOnceItsLastChunkIsDurable`.
