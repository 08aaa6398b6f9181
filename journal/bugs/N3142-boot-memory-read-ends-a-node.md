# N3142: at the limit of file descriptors, a catalog change ended the node

Status: fixed

- **Found by** the tester of the operator's tools, a model, in 3 of 3 runs. 322e186d has it too, and [N2720](N2720-open-error-quarantines-blocks.md) had missed it.
- **Cause.** Each write of a section of the boot memory first read the whole file, and a failed read threw.
- **Fix.** The process reads the file once, and then keeps the value. A failed write still deletes the file, and the next write restores all sections.
- **Cost.** A node that is restarted between those two writes behaves as after a reboot.
- **Test.** `TmpfsBootMemoryTest.runningProcessKeepsItsValueWhileTheFileCannotBeOpened`. The tester's script passes, also for a revocation at a voter.
