# N2104: one full disk or one crash blocked a new partition

Status: fixed

- **Found by** the storage tester, a model. The partition never got a primary, and its table had no further stable output.
- **Cause.** The first term needs every member, and the first set excluded only a node whose syncs hang.
- **Fix.** It also excludes full disks. If too few nodes remain, `CREATE STREAM` fails and changes nothing.
- **Test.** `UnwritableDiskTest.firstReplicaSetAvoidsAFullDisk`.

**A member that dies before the first commit** blocked it too, since no member was trusted yet. The first entry now records the process of each member. A process that has run since then has lost nothing,
so it is a witness for that set. It still seals the members that answer. The Spin model has this rule (`HAS_FOUNDERS`), and rejects it for a process that has restarted.
Test: `StreamAdministrationTest.memberThatIsLostBeforeTheFirstCommitIsReplaced`.
