# N540: `--follow` leaves a renamed file that is still written

Status: open

- **Found by** the tester of the fix of [N521](N521-rotated-file-is-skipped.md), a model.
- **Symptom.** With a running agent, the record had 120 of 160 rows. The producer still appended to the renamed file while `gzip -c` compressed an older one.
- **Cause.** `RotatedFiles.hasOtherFileSince`, which that fix added, takes any newly written rotated file for a successor.
- **Also found.** After a rename and `xz` without a new file, the restart is refused, also after the documented decompression.
- **Fix.** None was tried. The fix of N521 stays, since it removes nine other losses.
- **Test.** `RotatedFilesTest.compressedCopyOfAnOlderFileIsNoSuccessor` is expected to fail. It shows the cause of the loss only.
