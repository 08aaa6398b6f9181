# K24: A stalled disk can block the event loop

Status: open for reads; fixed for writes

**Found by.** Known from the project's journal and docs.

**Symptom.** The node looked paused for as long as the stall lasted, once its write queue was full or below 256 MiB of free space. It still does in some reads. Nothing is lost.

**Cause.** `Storage.File.append` and `read` are synchronous, so the only alternatives to waiting are an error and unbounded memory.

**Fixed: writes.** The event loop no longer waits for a writer that has been in one operation for 10 s. It refuses the write as a full disk does, so the node answers and [reports the stall](N2547-unwritable-node.md).
A write that the writer has already begun continues as a queued one. A slow disk completes its operations, so it only makes the loop wait, as before.

**Failed attempts.** Without the wait for capacity, nothing bounds the write buffer. An error at every full queue would fail queries on a disk that is merely slow.
The first version refused only appends. Each restart of a replica then queued its unsynced blocks on the heap again, and a tester, a model, ran the node out of memory ([N2661](N2661-blocked-writes-exhaust-heap.md)). Overwrites are refused too.

**Open: reads.** Recovery, warm-up and spool reads of old bytes run on the event loop. They need prefetches. A thread switch with a timeout for each read would slow every one of them.

**Tests.** `DiskRecoveryTest.appendToAFullQueueFailsWhileTheDiskIsStalled`, `.appendToAFullQueueWaitsForAStalledDiskForAtMostTenSeconds` and `.stalledAppendToANearlyFullDiskContinuesInTheBackground`. `readOfOldBytesReturnsWhileTheDiskIsStalled` is expected to fail.
