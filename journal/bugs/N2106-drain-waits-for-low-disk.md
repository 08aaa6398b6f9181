# N2106: a drain to a node with little space did not end

Status: fixed

- **Found by** the storage tester, a model. The set took a node with 200 MiB free, although two others had ample disks.
- **Cause.** A set change excluded only full disks, but a newcomer copies the history only while it has 256 MiB.
- **Fix.** A probe reports the level of free space, and a node below that is the last choice.
- **What remains.** If no other node is available, or the copy itself uses up the space, the drain waits until the operator frees some. `status` shows the node as `disk low`.
- **Test.** `UnwritableDiskTest.drainPrefersANodeWithSpaceForTheHistory`.
