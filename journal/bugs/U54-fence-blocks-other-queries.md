# U54: A failure in the middle of a statement stopped other stable output for 10 to 15 s

Status: fixed

Known from the [journal](../fences.md), and reproduced in the simulation. A partition failed between the probe and the fence, or the statement's node died. Queries that read only the other fenced partitions were
tentative for 10 or 15 s, against a bound of 5 s. No row was wrong.

**Cause.** The other partitions' fences stayed open for as long as a statement may wait.

**Fix.** A primary resolves an open fence after 3 s. The statement's transaction then fails its condition, and it starts again with a probe. So that a slow statement ends, a fence
within 30 s of the previous one gets twice the time for which that one was open, up to 15 s.

**Not chosen.** A shorter wait in the statement would refuse it during a slow commit, and would not help if its node dies.

**Cost.** A statement whose fence is open for over 3 s runs twice or three times.

**Test.** `StatementInOutageTest.partitionThatFailsAfterTheProbeBlocksNoOtherQueryForLong` and `.fenceOfAStatementThatHasDiedBlocksNoQueryForLong`.
