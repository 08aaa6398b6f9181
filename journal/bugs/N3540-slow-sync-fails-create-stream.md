# N3540: One slow sync made `CREATE STREAM` fail

Status: fixed

- **Found by** a run of CI on a loaded machine, in the setup of `AgentHandoverTest`.
- **Symptom.** A single node that answered refused the first stream of a table with "too few nodes answer for an ingest partition in region r01: []".
- **Cause.** Each candidate for a first replica set has 300 ms for a test sync. If exactly one failed that test, it was left out, even if no set was possible without it. So one slow sync, or a pause of the event loop,
  failed the statement on a single node, on two nodes, and in a region with one node.
- **Fix.** If a set needs that node, the statement tests its disk again in each of its ten attempts. A slow disk passes once its sync has ended. After the last attempt, the error names the node and its disk.
- **Rejected.** Using the disk at once, as with several slow ones. If it is hung, the partition gets no primary, and its table no further stable output ([N2104](N2104-new-partition-waits-for-one-node.md)).
- **Cost.** The refusal for a hung disk takes about 5 s instead of 0.3 s.
- **Tests.** `UnwritableDiskTest.firstReplicaSetWaitsForASlowSyncOfANodeThatItNeeds` and `.streamIsRefusedIfItsFirstReplicaSetNeedsAHungDisk`.
