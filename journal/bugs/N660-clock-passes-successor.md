# N660: After a pause, `--max-lag` passed a rotated successor

Status: fixed

The sources tester, a model, found this regression of the fix of [N540](N540-follow-leaves-renamed-file.md). The agent was paused during two rotations, and the record had 40 of 80 rows.

**Cause.** An `.xz` file, or one that is older than the open file's last write, does not prove that the producer has left the open file. The agent rightly stayed, but also applied the clock.
And if an earlier scan covered the open file's `.xz` copy, the successor was taken for that copy.

N662 is the same loss after two plain renames: the reader counted as idle while it compared files.

**Fix.** The clock stands still while a successor is possible (`SuccessorDetector.mayHaveSuccessor`). The oldest such file that is no older than the open file is its copy.

**Cost.** A possible successor is read, or fails the command, only once the current file has content. Queries wait until then.

**Tests.** `SuccessorDetectorTest`, `RotationTest.aSuccessorInAnUnsupportedFormatIsNotTakenForTheOpenFile`.
