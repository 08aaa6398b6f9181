# N3561: some restores left the lost cluster's nodes with the same origin

Status: the loss is fixed; the rest is open

- **Found by** the author of the fix of [N3440](N3440-node-of-the-lost-cluster.md), a model, from reading. A tester, a model, then lost 100 of 300 acknowledged rows on real processes, with one backup restored twice.
- **Cause.** The origin was the id in the backup's manifest, since each machine restores its node alone. A second restore of one backup therefore repeated it. Copied directories and volume snapshots set none.
- **Fix.** The first leader after any detected or declared restore commits a random origin with the `RestoreEntry`. Until a restored node has reached that leader, it uses the complement of its stored origin, and so exchanges data only with other such nodes.
  A node whose copy has diverged from a catalog with another origin serves no clients, also if the catalog's id is the same. A change of origin closes only the links between nodes.
- **What failed.** A random origin per waiting process made statements fail that precede the first leader. Both variants deadlocked at first, since a foreign node could not submit the empty transaction that ends its wait. Voters now accept that one from any node.
- **Open.** A node of the lost cluster serves clients until it reaches the catalog leader, since it cannot tell a restore from a split. If its catalog copy has no change that the restored one lacks, it joins like a later copy of the same backup.
  An undeclared restore of volume snapshots sets no origin ([N860](../../README.md#known-issues)).
- **Costs.** After a restore, every link between nodes opens twice. A single restored node serves no peer until it has reached the leader.
- **Tests.** `LostClusterNodeTest.nodeOfAnEarlierRestoreOfTheSameBackupExchangesNoData` and `LostClusterHistoryTest`. The first open case is expected to fail there.
