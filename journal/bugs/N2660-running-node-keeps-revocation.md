# N2660: A node that kept running never repeated a revocation that the voters had lost

Status: fixed

Found by a tester of the fixes, a model, in that of [N860](N860-undeclared-snapshot-restore.md). Three of four nodes accepted the revoked token for good.

**Cause.** A process reported its revocations only at its start.

**Fix.** It reports them every 30 s. A copy that is ahead of the catalog does not count as diverged at once, so that is no reliable trigger.

**Cost.** Once a token has been revoked, one call and one read of the leader per node and 30 s.

**Test.** `RestoreHoldTest.nodeThatKeepsRunningRepeatsARevocationThatTheVotersHaveLost`.
