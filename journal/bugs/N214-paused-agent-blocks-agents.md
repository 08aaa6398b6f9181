# N214: a paused `ingest` agent blocks the other agents of its table and machine

Status: fixed

The reader tester, a model, found it. After SIGSTOP of one agent, the agent of another stream sent nothing, and the query was `stalled`
instead of `tentative`. No data is lost.

**Cause.** The agents of a table share one `BoundaryFile`, and hold a blocking file lock across its rewrite and syncs.

**Fix.** Each run writes a file that is named after a stream which it has locked, and readers merge all files, including that of earlier
releases. The line files had the same mistake. They now get one `O_APPEND` write under a shared lock.

**Limit.** Agents of single streams that recover one predecessor's spool still take turns, since each must send its segments first.

**Test.** `PausedAgentTest`.
