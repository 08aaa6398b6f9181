# K24: A stalled disk can block the event loop

Status: open

**Found by.** Known from the project's journal and docs.

**Symptom.** The node looks paused once its write queue is full, below 256 MiB of free space, and in some reads. Nothing is lost.

**Cause.** `Storage.File.append` and `read` are synchronous, so the only alternatives to waiting are an error and unbounded
memory.

**Failed attempt.** Without the wait for capacity the test passes, but nothing then bounds the write buffer, and `WriteBehindStorageTest.anAppendBlocksWhileTheQueueIsFull` fails.

**Other options.** Throwing at a full queue would fail queries on a disk that is merely slow. A fix needs back pressure in
every writer, and prefetches in recovery, warm-up and spool reads.
Treating a writer without progress as a failing one was designed, and not built. A short timeout would restart the stages of a backfill on a slow disk again and again,
a long one leaves the pause, and neither helps a read or an append that the writer has already begun.

**Test.** Expected to fail: `DiskRecoveryTest.appendToAFullQueueReturnsWhileTheDiskIsStalled`.
