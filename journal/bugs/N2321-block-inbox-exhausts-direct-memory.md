# N2321: a backup with a slow disk exited on direct memory after a split

Status: fixed

- **Found by** the core tester, a model, in the [recovered fixes](../recovered-work.md). Eleven tables and a disk of 25 MB/s stopped the remote member 6 to 9 s after healing.
- **Cause.** Only each sender's window bounded the received blocks, at a quarter of the heap's size per partition.
- **Fix.** Transfers from one primary share [one window](N2320-backlog-transfer-exhausts-heap.md). If those of several primaries exceed half the heap's size, the round that asks for more ends, as for a full write queue.
- **Cost.** That round sends its unsynced blocks again.
- **Test.** `TransferMemoryTest.inboxesOfAllPartitionsShareOneLimit` and `.transfersToOneBackupShareItsWindow`.
