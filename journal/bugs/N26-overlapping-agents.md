# N26: Overlapping agents duplicated rows

Status: fixed

Found by the connectors tester, a model. Two agents followed one file. The record had 60 rows for 40.

**Cause.** Both spooled the same held rows, and the next run concatenated the spools.

**Fix.** The stream lock of N25: the second agent spools nothing until it has recovered the first one's spool.

**Tests.** `SpooledRowsTest.overlappingAgentsSpoolEachRowOnce`.
