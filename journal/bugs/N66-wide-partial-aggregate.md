# N66: `STDDEV` of 128 columns restarted forever

Status: fixed

**Found** by the SQL tester, a model. Both replicas restarted once per second, and the query stayed `running`.

**Cause.** The partial state has 1,282 columns, which could be written but not read. The error counted as a fault of the disk.

**Fix.** That of [N65](N65-wide-result-stops-nodes.md), for segments and checkpoints. A segment that has passed its checksums and cannot be decoded
is now a permanent failure, which is recorded.

**Test.** `LargeResultTest.partialAggregateMayHaveMoreColumnsThanATableAlsoInACheckpoint`.
