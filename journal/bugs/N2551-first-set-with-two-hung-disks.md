# N2551: With two hung disks, a new ingest partition got those nodes and never started

Status: fixed

Found by the operator tester, a model, in a region of seven nodes. Hung nodes have the least load, and never store the partition's entry.

**Cause.** Several disks that failed the test sync were all taken to be merely slow.

**Fix.** They are used only if the other nodes give no set of the full size.

**Test.** `UnwritableDiskTest.firstReplicaSetAvoidsTwoHungDisks`.
