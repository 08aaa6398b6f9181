# N2881: a node with a full disk confirmed a purge that it had not stored

Status: fixed

- **Found by** the operator tester, a model, by reading.
- **Symptom.** The name could be used again. After a restart in a split, that node would have run the purged query under it.
- **Cause.** On a full disk a catalog version becomes visible without being stored, so that the node can drain.
- **Fix.** The confirmation repeats the failed write, and fails if that does.
- **Cost.** The name stays unusable until that node has space or is removed, as for a silent one.
- **Test.** `UnwritableDiskTest.nodeThatCannotStoreAPurgeDoesNotConfirmIt`.
