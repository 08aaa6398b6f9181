# N77: no replica was replaced in a region whose first three nodes were down

Status: fixed

- **Found by** the operator tester, a model.
- **Symptom.** The fourth node was ready, and got no replica in 150 s.
- **Cause.** Only three nodes could monitor a region.
- **Fix.** Every node can. It probes its nearest predecessor, and the others only if that one is silent.
- **Cost.** One control connection per node.
- **Test.** `ReplicaReplacerTest.lastNodeOfARegionMonitorsIt`.
