# N2661: blocked writes exhausted the heap

Status: fixed

- **Found by** the tester of the record's fixes, a model. The first fix of [K24](K24-stalled-disk-blocks-loop.md) caused it, and no release has it.
- **Symptom.** A node whose writes hung exited with `OutOfMemoryError`, in 2 of 2 runs.
- **Cause.** That fix refused appends, so each replica restarted again and again. Each recovery rewrites its unsynced blocks, and an overwrite waits in the queue as a copy on the heap.
- **Fix.** An overwrite is refused too while a write is stalled or failing, and otherwise waits for capacity. Only the marker of a sync is exempt.
- **Test.** `DiskRecoveryTest.appendToAFullQueueFailsWhileTheDiskIsStalled`.
