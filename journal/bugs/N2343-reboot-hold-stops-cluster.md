# N2343: The hold after a reboot stopped all input and output until an operator acted

Status: fixed

Found by the operator tester, a model. After a power loss, or the reboot of the only voter of two nodes, every source and subscriber got 503 until `nodes release`. No release had this behaviour.

**Cause.** The fix of [N860](N860-undeclared-snapshot-restore.md) refused tokens without the admin role after a reboot of all voters, since their disks could be snapshots.

**Fix.** That hold is removed, and N860 is open again. A power loss is within the fault model, and an undeclared restore is not.

**Test.** `RestoreHoldTest.rebootOfAllNodesNeedsNoRelease`.
