# N2340: `nodes check` passed for a silent node with the only copy

Status: fixed

- **Found by** the operator tester, a model. After the documented erasure of that node, the record had 0 of 6,000 rows.
- **Cause.** The survivor was compared only with the replicas that answered, so an empty one was compared with itself.
- **Fix.** For a silent node, the survivor must prove that it has all delivered output, as for a backup or an eviction. A survivor that waits for a peer's state never counts,
  and its checkpoint must have reached the trim limit or its peer's checkpoint.
- **Cost.** The check of a dead node is refused while its peer can neither prove its record complete nor compute it again ([N2383](N2383-check-after-restart.md)).
- **Test.** `NodeOperationsTest.erasedReplicaIsNoSurvivorWhileItsPeerIsSilent`.
