# N2548: Hung syncs on a region's first node blocked its drains and replacements

Status: fixed

Found by the operator tester, a model. That node is the region's monitor, and sees a change of the catalog only after a sync.

**Fix.** A node that [cannot write](N2547-unwritable-node.md) passes the role to the next one.

**Test.** `UnwritableDiskTest.lostReplicaIsReplacedWhileTheSyncsOfItsRegionsMonitorHang`.
