# N521: `--follow` skips rows of rotated files that are still in the directory

Status: fixed

The rotation tester, a model, found nine cases after the fix of N427. In each, the span is committed without the rows.

| Trigger | Cause before the fix |
|---|---|
| One rotation, and a restart with another `--stream`, `--site` or spelling of the path | `Ingest` keys the unfinished files by the path as given and the streams. |
| A fatal first line, then one rotation | `FollowedFiles.recordInputError` deletes the entry of a file without a row. |
| `--max-lag`, two rotations and an empty current file | `GrowingFileStream` keeps following the oldest file, and the clock passes its successor. |
| Two rotations, and the older file is corrected or copied back | `registerUnseenFiles` takes its new modification time as the lower bound. |
| `--resume` past a missing file whose successor was rotated too | `registerUnseenFiles` runs only after a file that was read. |
| A write to a renamed file, which is later compressed | Plain files are ordered by creation time, and gzip files by modification time. |
| The last JSON line of a rotated file has no terminator | `GrowingFileStream` throws instead of ending the input. |
| A file that was last seen empty is compressed, and its inode is reused | `FileIdentity.isContinuedBy` ignores the creation time. |
| Two rotations to names such as `live-DATE.jsonl` or `NAME-DATE.xz` | `RotatedFiles` matches only the name, digits and `.gz`. |

**Fix.** `RotationScan` stores which rotated files are accounted for. The directory is scanned against it before each file is opened, and unseen files are ordered by modification time.
A run with new options inherits the unfinished files. A file that failed before its first row keeps its entry. A rotated successor ends the open file, whose unterminated last line is read or reported.
The creation time exposes a reused inode. Dated names are recognized, and a compression other than gzip fails the command.

Repeated truncations kept the agent refusing for two reasons: a file without a read row was not matched with its copy, and a file that was truncated during the start of the command got a second entry.

**Costs.** A file that was last seen empty and then compressed needs `--resume`, which reads it. Inherited entries can be outdated, and then need `--resume` too.

**Limits.** As in N427, a file that no run has seen at the path is known only by its name and modification time. It is missed under a name such as `live.1.jsonl`, and read out of order if it was edited before any run saw it.
An unrelated file with a rotated name is read at the next rotation. A return to earlier options uses the entries of those options.

**Tests.** `RotationTest`. Only the tester's scripts cover the order of gzip files, the reused inode and the repeated truncations.
