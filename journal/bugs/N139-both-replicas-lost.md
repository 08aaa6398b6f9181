# N139: A fragment whose nodes were both lost was never repaired

Status: fixed

- **Found by** the operator tester, a model: neither node could be drained or removed, and with trimmed input the query had no stable output.
- **Cause.** An eviction needed a checkpoint of an old replica, and the recomputation of a lost state needs an answer from every peer.
- **Fix.** With retained input, the new replica [proves](N112-eviction-proof.md) that it needs no other copy, and both are replaced in turn. With trimmed input, the
  lost nodes have the only record, and the cluster cannot know whether they will return. `nodes remove --force` lets the operator say that they will not
  ([N247](N247-lost-fragment-needs-operator.md)).
- **Rejected.** Giving the record up after a timeout, or at a drain: a node that is only down would delete the last copy on its return.
- **Test.** `EvictionProofTest`.
