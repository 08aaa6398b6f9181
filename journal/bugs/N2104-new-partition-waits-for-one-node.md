# N2104: one full disk blocked a new partition

Status: fixed for a full disk

- **Found by** the storage tester, a model. The partition never got a primary, and its table had no further stable output.
- **Cause.** The first term needs every member, and the first set excluded only a node whose syncs hang.
- **Fix.** It also excludes full disks. If too few nodes remain, `CREATE STREAM` fails and changes nothing.
- **Test.** `UnwritableDiskTest.firstReplicaSetAvoidsAFullDisk`.
