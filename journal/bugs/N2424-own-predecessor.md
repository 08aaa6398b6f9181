# N2424: After an overflow of inotify, a followed file was its own predecessor

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. Each later row was also a bad row.

**Cause.** An overflow counted as two creations, after which [N2119](N2119-link-created-again.md) opened the same file as its successor.

**Fix.** Lost events do not count if the same file still has the path, and a file is never its own predecessor.

**Costs.** None.

**Tests.** `FollowedFileTest.otherFilesThatOverflowTheEventQueueAreNoRotation`.
