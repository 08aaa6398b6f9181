# N2422: A reader of a followed file made rotations leave gaps

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. `tail -F` or a waiting agent was enough.

**Cause.** The fix of [N427](N427-unseen-rotation.md) took a write after any open for a truncation, and inotify does not report the mode of an open.

**Fix.** A write after an open counts only once a writer has closed the file, as `copytruncate`, `truncate` and `: > file` do, or if the file is empty. It also counts if `/proc` shows two writers of the file, of which one does not append.

**Costs.** A second writer that truncates unread first rows and keeps its descriptor leaves no trace if `/proc` hides either writer from the agent. It then looks like a reader, so it belongs to N427. A reader can cause one search of `/proc` per look, until the agent has read a row.

**Tests.** `FollowedFileTest.aReaderOfTheSuccessorIsNoBreak` and `.aSecondWriterThatTruncatesTheSuccessorAndKeepsItOpenIsABreak`.
