# N214: a paused `ingest` agent blocks the other agents of its table and machine

Status: open

The reader tester, a model, found it. After SIGSTOP of one agent, the agent of another stream sent nothing, and the query was `stalled`
instead of `tentative`. No data is lost.

**Cause.** The agents of a table share one `BoundaryFile`, and hold a blocking file lock across its rewrite and syncs.

**Fix.** None was tried. A file per stream would avoid the shared lock.

**Test.** `PausedAgentTest`, which is expected to fail.
