# N181: A late row that no run has read fails each restart

Status: open

Found by the source tester, a model. A `--follow --max-lag --on-error skip` agent exited with a conflict.

**Cause.** The row has no stored rejection, so the restart sent it as a repetition of a committed row.

**Fix.** A row in a committed span after its stream's `rowsEnd` repeats nothing, so it is late.

**Open.** An unread late row before the latest committed row, and within `--max-disorder`, still conflicts. That needs the read position to be synced before each segment, which was not tried.

**Tests.** `AgentRestartTest.aRestartSkipsAnUnreadLateRowAfterTheLatestCommittedRow`, and expected to fail, `aRestartSkipsAnUnreadLateRowBeforeTheLatestCommittedRow`.
