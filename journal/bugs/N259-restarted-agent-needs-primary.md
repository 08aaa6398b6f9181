# N259: an agent that restarts with its region into a split sends nothing

Status: open

**Found by** the storage tester, a model, in an attempt to break the fix of K21. The region's query was stalled until healing, and the record was then exact.

**Cause.** `StreamPump` sends new spans only after a primary has admitted the repeated ones, so that a conflicting input adds nothing. Standbys have no primary. Once they
know of their eviction, they also gave no stream status, which `ingest` needs to start.

**Fixed: the status.** If no member answers, a standby describes the streams. Its frontiers may be old, so statements do not use them, and the members get their whole timeout of 2 s first.

**Open: repeated input,** as of `--follow`. A standby lacks the spans that were committed after its eviction, so it cannot tell whether the input conflicts with them. The
source would need segments that it sends only as live copies and discards at a conflict. That was not built: it changes when spooled rows are deleted, for rows that are only late.

Admission by a standby was examined and not built either: the new spans that follow it would be spooled, and a primary would commit them even after refusing the repeated ones.

**Tests.** `RestartedRegionTest.restartedAgentGetsTheStatusOfItsStreams`. `.repeatedInputOfARestartedAgentIsAdmitted` is expected to fail.

**Narrowed** by [N2117](N2117-restart-in-a-split.md). A followed file with a spool, a pipe or socket that continues, and a topic wait for no admission. It remains for a new input that repeats committed rows, which only a primary can compare.
