# N2441: the agent continues in a followed file's copy in the middle of a CSV record

Status: open

- **Found by** the tester of the late fixes, a model, on real processes. It came with the fix of N2072, which had recorded rows twice.
- **Symptom.** With `--on-error skip`, a longer copy replaces the file while it ends at a line break within a quoted field. That valid row goes to the bad rows, and no later row is sent until 1 MB more is written.
- **Cause.** `GrowingFileStream` takes a final line break for the end of a record.
- **Not tried.** Continuing only if the last record ended at that offset, and otherwise reading the copy as repeated input.
- **Test.** None.
