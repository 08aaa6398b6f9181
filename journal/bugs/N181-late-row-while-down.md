# N181: A late row that no run has read fails each restart

Status: fixed

Found by the source tester, a model. A `--follow --max-lag --on-error skip` agent exited with a conflict.

**Cause.** The row has no stored rejection, so the restart sent it as a repetition of a committed row.

**Fix.** A row in a committed span after its stream's `rowsEnd` repeats nothing, so it is late.

For an earlier row, `ReadPosition` stores the last line read and the boundary before each segment. A row after that line and
before that boundary is late. The line's digest ties the position to the file's content.

**Costs.** With `--follow --max-lag`, two more syncs precede each segment.

**Tests.** `AgentRestartTest.aRestartSkipsAnUnreadLateRowAfterTheLatestCommittedRow`, `aRestartSkipsAnUnreadLateRowBeforeTheLatestCommittedRow`.
