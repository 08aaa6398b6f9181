# N2960: later backups kept the zeros of a temporary read error

Status: fixed

- **Found by** the tester of the record's fixes, a model. The fix of [N2840](N2840-backup-fails-on-bad-sectors.md) caused it, and no release has it.
- **Symptom.** After one read error in a record with one replica, each backup exited with 0, and restored 1 of 78 rows.
- **Cause.** The blocks of a file whose inode, time and size are unchanged were not read again, also if they were damaged.
- **Fix.** The attempt after a refusal reads that node's files again, and the manifest stores no version for a damaged file.
- **Cost.** Each backup reads a damaged file again, also after the repair of its block.
- **Test.** `FileVerifierTest.onlyAnIntactFileKeepsItsVersion`.
