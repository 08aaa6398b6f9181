# N2422: A reader of a followed file made rotations leave gaps

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. `tail -F` or a waiting agent was enough.

**Cause.** The fix of [N427](N427-unseen-rotation.md) took a write after any open for a truncation, and inotify does not report the mode of an open.

**Fix.** A write after an open counts only once a writer has closed the file, as `copytruncate`, `truncate` and `: > file` do, or if the file is empty.

**Costs.** A second writer that truncates unread first rows and keeps its descriptor, while the first keeps its own, now leaves no trace. Its events are those of a reader, so it belongs to N427.

**Tests.** `FollowedFileTest.aReaderOfTheSuccessorIsNoBreak`.
