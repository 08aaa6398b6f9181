# N521: `--follow` skips rows of rotated files that are still in the directory

Status: open

The rotation tester, a model, found nine cases after the fix of N427. In each, the span is committed without the rows.

| Trigger | Cause, by reading |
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

**Fix.** None was tried.

**Leads.** After repeated copies and truncations, the agent kept asking for a file although every copy was present. A rotated file that is deleted while it is read may hide its successors.

**Test.** `RotationTest.resumeWithoutADeletedFileReadsItsRotatedSuccessor` is expected to fail. It shows the fifth case only.
