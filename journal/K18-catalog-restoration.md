# K18: Restoring the catalog from a copy, and late detection of forks

Status: open

**Found by.** Known from the project's journal and docs.

**Symptom.** `force-vote` dropped versions that only other nodes had, and a retry across it is evaluated again. A fork older than
4,096 versions is not detected. Diverging replicas are found up to 10 s after delivery.

**Cause.** Only the voters' copies were compared, and copies hold no outcomes of requests. The hash chain is bounded. Digests are
exchanged after delivery.

**Fix.** Fixed: voters without a log fetch the latest copy from all nodes, and name the silent ones. Not tried: the other parts.
The retry needs the loss of all logs and the operator's command within the 10 s of one request. A fork needs a fault outside the
fault model, and an unbounded chain. Comparing before delivery would make stable output wait for every replica, which the
freshness promise forbids.

**Test.** `LostRaftLogTest.restorationKeepsAVersionThatOnlyAnotherNodeHas`. Expected to fail:
`CatalogForkTest.forkThatIsOlderThanTheHashChainIsDetected`.
