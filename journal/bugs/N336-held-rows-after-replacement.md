# N336: Python lost its tentative rows at the first reconnection after any replacement

Status: fixed

The readers tester, a model, found it. Long after a replacement, a subscription moved to another node in a split, and 221 of 222 delivered rows
were undone until the correction.

**Cause.** Held rows had the query id of their connection's start, but a connection continues through replacements.

**Fix.** The HTTP description of a query lists the boundary of each version. Rows are discarded only beyond the boundary of a newer version that the
stable output had not passed when they arrived. That case remains in K12.

**Test.** The last two of `test_held_versions.py`.
