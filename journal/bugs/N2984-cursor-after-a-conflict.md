# N2984: After a conflict, a followed file resumed behind its rejected rows

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. In 2 of 12 trials, the span of 90 new rows was committed as empty.

**Cause.** The run marks its spool as invalid, and only then stores a cursor at the start of the file. It ended between the two, since the interruption of its reader had closed the file's `FileChannel`. A kill has the same effect.

**Fix.** A run never resumes from the cursor of an invalid spool, and reads the file from its start. A followed file is a `RandomAccessFile`, which no interruption closes, and a restart waits until the previous reader has ended.

**Failed attempts.** The first fix needed the invalid spool, which a backfill deletes ([N3044](N3044-backfill-deletes-an-invalid-spool.md)). It also left the closed channel, and caught its exception on one of two paths, so tests failed now and then.

**Costs.** The reader and the watcher of a file take turns in reading it.

**Tests.** `RotationTest.aFileIsReadAgainAfterAKillAtItsConflict` and `FollowedFileTest.aClosedReaderLeavesTheFileOpenForItsSuccessor`.
