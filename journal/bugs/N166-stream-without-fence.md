# N166: a stale replica could miss a stream that an earlier release had created

Status: fixed

**Found by** the author of the fixes of N109 and N132, a model, by reading.

**Cause.** Those fixes give each new stream a fence. A stream of an earlier release can have none, or start before it.

**Fix.** A scan is stable only up to the start of each matching stream in its log that its consumer does not know yet.

**Test.** `UpgradedMembershipTest.staleConsumerStopsAtTheStartOfAStreamWithoutItsOwnFence`.
