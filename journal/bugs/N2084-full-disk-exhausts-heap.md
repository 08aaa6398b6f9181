# N2084: a full disk exhausted the heap

Status: fixed

- **Found by** the storage tester, a model. A node exited 17 to 55 s after one queued write had failed with ENOSPC.
- **Cause.** Operations held heap arrays behind the failing write. A replica restarted each second and rewrote its unsynced blocks, and each prefetch allocated its array when it was queued.
- **Fix.** The writer allocates a prefetch's array when it reads. An overwrite beyond the file's head throws while a write is failing, as an append does.
- **Cost.** None in normal operation. The delivered frontier is retried every 3 s on a failing disk, instead of waiting in the queue.
- **Test.** `WriteBehindStorageTest.nothingWaitsOnTheHeapBehindAFailingWrite`. On real processes the node still ran after 131 s.
