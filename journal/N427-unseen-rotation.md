# N427: A rotation that no agent saw lost the rest of the old file

Status: open

Found by the operator tester, a model. The record had 80 of 120 rows after a rotation while a restarted agent waited for the cluster.

**Cause.** The path was opened after every wait, and no run knew which file its predecessor had followed.

**Fix.** `FollowedFiles` stores the inode, creation time and first bytes of each file that has had the path and is not read to its end. A run finds such a file in its directory, reads it, and continues with
the next. If the file that the command has started with is gone, it fails, as for a truncation. A fatal bad row removes the entry, since an editor may rename the file that it corrects.

**Cost.** A restart after a rotation reads the old file again.

**Still open.** A file that was moved elsewhere, compressed or truncated while no agent ran gives only a warning. Nothing tells it from one that was read to its end and deleted, as between two nights, which
must not fail. A file is also missed if it had the path only between two looks of an agent, or is rotated after a fatal bad row and before the restart.

**Tests.** `RotationTest`. `aRestartReadsAFileThatWasMovedToAnotherDirectory` is expected to fail.
