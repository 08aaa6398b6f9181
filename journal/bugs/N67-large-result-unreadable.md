# N67: a stable window of over 64 MiB could not be read

Status: fixed

**Found** by the dataflow tester, a model. `export` of 600,000 groups failed, and made the running query fail.

**Cause.** `FeedCursor` passed the message limit's error to the replica, as if its log were unreadable.

**Fix.** That of [N60](N60-large-window-stops-nodes.md), which also covers the copy of a record to another replica.

**Test.** `LargeResultTest.recordOfOneWindowMayExceedTheMessageLimit`.
