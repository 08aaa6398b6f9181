# U6: `backup` copied undetected damage and uncommitted entries

Status: fixed for damage; the uncommitted entries are ruled out

Known from the journal. A test overwrote six bytes of one member's log. The backup succeeded, and the restored cluster could not read those rows.

**Fix.** `backup` verifies the record checksums of every file that it has stored. It repeats the attempt with another copy, and fails if an ingest log or a checkpoint has no intact one. The previous backup then stays.

**Remains.** A damaged block stays in its output file after it has been repaired from a peer. If every replica has such a file, the backup names them and takes one, since it would otherwise fail for good. See [N2382](N2382-backup-replaces-intact-file.md).

**Cost.** The command reads its stored blocks once more.

## Uncommitted entries

The remote member of a cut-off region has synced an entry, and knows of no commit.

| History | Required |
|---|---|
| The home region has committed it, and has delivered its stable rows. | The backup has it. |
| The acknowledgement was lost, a member without it takes over later, its source is gone, and an operator abandons the span. | The backup lacks it. |

Everything that the backup can reach is equal in both. It keeps the entry: the rows are ones that the source has sent, and the operator's statement is one of the changes that follow a backup. Refusing would mean no backup during any split under load.

**Test.** `BackupAttemptTest.copyWithUndetectedDamageIsAvoided`.
