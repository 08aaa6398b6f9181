# N138: a restore abandons the rows of a site that was paused in the backup

Status: fixed

**Found by** the operator tester, a model. After both files were sent again, the record had 40 of 60 rows. The others were in
`TABLE.abandoned.jsonl`.

**Cause.** The restore loses the later `RESUME`. The paused stream follows the first site that is sent again, and that output is
stable.

**Fix.** A node detects copied files by an inode number and a creation time (`CopyDetector`), and a rolled-back disk by the commit index in its boot
memory (`CommitMemory`). A member that takes over from such a copy, with no current disk among the holders, logs a `Restore` entry. Paused
streams then stay where they are until `PAUSE` or `RESUME` is repeated, and `status` says so.

**Rejected.** Resuming the streams would admit the rows of a site that was paused for bad data.

**Cost.** `AICP` 2, and one write to the boot memory per partition and second. After all members are copied to new disks at once, a pause must be repeated
although nothing is lost.

**Open, and no fix is possible.** Volume snapshots that are restored with a reboot leave every disk and memory exactly as a power loss at the time of the snapshot
would. So does a backup of an earlier release, which has no identity file, and an in-place restore that keeps that file. After a power loss, queries must not wait for a
paused site, so any rule fails in one of the two histories. The operator can declare such a restore with a file in `restores/`.

**Tests.** `RestoredPauseTest` and `CopyDetectorTest`. `RestoredPauseTest.rowsCanBeSentAgainAfterThoseOfAnotherStream` is the undeclared case, and is expected to fail.

**Closed** by [requiring proof](../restored-copies.md), which replaces what this page calls open.
