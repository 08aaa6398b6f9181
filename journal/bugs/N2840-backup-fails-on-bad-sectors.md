# N2840: unreadable sectors made every backup fail

Status: fixed

- **Found by** two operator testers, both models: one by reading, and one on a cluster.
- **Symptom.** With one bad sector on each of two nodes, in different records, the attempts alternated until the timeout. One sector sufficed while the peer was down. The blocks had long been repaired.
- **Cause.** A failed read ended the attempt before the file could be judged by its intact spans. It counted against the node, so all fragments changed to the other node together.
- **Fix.** A node sends zeros for unreadable sectors, so they are [damage like any other](N2545-backup-refuses-a-repaired-copy.md). Other failed reads count per copy, and rank before the failures of its node.
- **Tests.** `FileSnapshotTest.unreadableSectorsAreZeros` and `CopyFaultsTest`.
