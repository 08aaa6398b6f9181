# N2961: after a backup during a split, every later one was refused

Status: fixed

- **Found by** the tester of the record's fixes, a model. The fix of [N2843](N2843-backup-of-rolled-back-cluster.md) caused it, and no release has it.
- **Symptom.** "Has entries that the cluster has lost", although it had lost no acknowledged row.
- **Cause.** The manifest had the last logged entry. A backup takes uncommitted ones in a split, and the healing replaced them.
- **Fix.** It has the last entry that the captured member knows to be committed.
- **Limit.** A rollback that loses only later entries is not detected, since it looks like a failover.
- **Test.** `LineageCheckTest`.
