# N651: `--follow` reads an unrelated `NAME.NUMBER` as a rotated file

Status: fixed

- **Found by** the tester of the fix of N521, a model. It is the remainder of N540.
- **Symptom.** While no agent runs, `NAME.4711` is written, and `NAME` is appended to and rotated. After the restart, the record also has the row of `NAME.4711`.
- **Cause.** Rotated files are recognized by name and modification time. A real successor whose predecessor was written late leaves the same directory.
- **Fix.** None. The fix of N540 excludes the file only if an agent saw a later write at the path.
- **Test.** `RotationTest.anUnrelatedFileWithANumericSuffixIsNotReadAfterARestart`, expected to fail.

**Closed** by [the redesign](../agent-continuity.md). Only the file with the stored inode and content is read. `FollowedFileTest.aRestartReadsTheRenamedFileAndThenEndsWhateverElseTheDirectoryHas`.
