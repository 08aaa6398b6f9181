# N2441: the agent continues in a followed file's copy in the middle of a CSV record

Status: fixed

- **Found by** the tester of the late fixes, a model, on real processes. It came with the fix of N2072, which had recorded rows twice.
- **Symptom.** With `--on-error skip`, a longer copy replaces the file while it ends at a line break within a quoted field. That valid row goes to the bad rows, and no later row is sent until 1 MB more is written.
- **Cause.** `GrowingFileStream` takes a final line break for the end of a record.
- **Fix.** The stream replaces its file with the copy without ending the input, so the parser continues wherever it is. That deletes the guess, and a copy also completes a line without a terminator, which was a bad row.
- **Rejected.** Reading such a copy as repeated input: the end of the old file has by then made the row a bad one.
- **Costs.** None.
- **Test.** `FollowedFileTest.aLongerCopyContinuesWithinARecord`.
