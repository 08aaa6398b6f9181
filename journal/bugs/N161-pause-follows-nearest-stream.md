# N161: a pause abandoned spans up to the stream that answered first

Status: fixed

**Found by** the tester of the ingest fixes, a model. After a pause of 2 s, an hour of rows was refused. The fix of N71 caused it.

**Cause.** The slowest stream was taken from the partitions that had answered, or only from the local one.

**Fix.** It needs an answer from every partition of the query. The last answer of an unreachable one still counts.

**Test.** `PausedStreamTest.streamIsNotAbandonedBeyondADistantSlowStream`.
