# N540: `--follow` leaves a renamed file that is still written

Status: fixed

The tester of the fix of [N521](N521-rotated-file-is-skipped.md), a model, found it. With a running agent, the record had 120 of 160 rows:
the producer still appended to the renamed file while `gzip -c` compressed an older one.

| Symptom | Cause | Fix |
|---|---|---|
| That loss | Any newly written rotated file counted as a successor. | `SuccessorDetector` needs a file that is newer than the open file's last write and its last time at the path, and is no complete or partial copy of an earlier file. |
| After a rename and `xz` without a new file, each restart was refused. | The `.xz` file counted as a successor, and the open file counted as finished only if the path had another inode. | A format that cannot be compared is no successor. The stream reports whether it has reached its end, so a reused inode does not matter either. |
| An unrelated `NAME.NUMBER` was read. | Any file that was newer than the previous scan was read. | A file that is older than a write to the open file at the path is not. |
| A new copy of a file from before the first run was read. | Only files that a run had read had a digest. | The first scan stores those of the latest 16 rotated files. |
| A file that was compressed before its first row was read stayed missing. | It had no prefix. | Its head identifies a single copy, unless the current file shares that head. |

At a restart, a file that was rotated while empty no longer counts as a successor either.

**Limits.** A file that was last seen empty and then compressed still needs `--resume`: its copy cannot be told from a successor's.
A new `.xz` copy of an older file fails the restart until it is decompressed. An unrelated `NAME.NUMBER` is still read if no agent saw
a later write at the path and the rotation, since a successor whose predecessor was written late leaves the same directory.

**Cost.** The first run reads up to 4 MiB of each of 16 rotated files.

**Tests.** `SuccessorDetectorTest`, which replaces the expected failure, and `RotationTest`. Nine rotation scripts ran on real processes.
