# N3561: some restores leave the lost cluster's nodes with the same origin

Status: open

- **Found by** the author of the fix of [N3440](N3440-node-of-the-lost-cluster.md), a model, from reading. A tester, a model, then lost 100 of 300 acknowledged rows on real processes, with one backup restored twice.
- **Cause.** The origin is the id in the backup's manifest, since each machine restores its node alone. A second restore of one backup therefore repeats it. Copied directories, volume snapshots and restores by 322e186d set none.
  Clients know no origin, so after any restore such a node serves them until it has reached the catalog leader.
- **Proposed fix, not tried.** Include the time of the last `RestoreEntry` in the origin. Every node would then reconnect once after each restore, and be foreign until it has that entry. That changes what the restore simulations cover, and leaves the moment before the entry commits.
- **Workaround.** Erase the directories of the lost cluster before the restored nodes start.
- **Test.** `LostClusterNodeTest.nodeOfAnEarlierRestoreOfTheSameBackupExchangesNoData` is expected to fail.
