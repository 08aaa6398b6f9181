# U54: A partition that fails between a statement's probe and its fence stops other stable output for 10 s

Status: open

Known from the [journal](../fences.md), and reproduced in the simulation. Queries that read only the other fenced partitions are tentative for 10 s, against a bound of 5 s. No row is wrong.

**Cause.** The other partitions' fences stay open while the statement waits for the failed one.

**Not built.** A shorter wait would refuse statements during a failover or a slow commit. It would not help if the statement's node dies, which leaves the fences open for 15 s.

**Test.** `StatementInOutageTest.partitionThatFailsAfterTheProbeBlocksNoOtherQueryForLong` is expected to fail.
