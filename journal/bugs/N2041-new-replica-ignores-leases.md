# N2041: New replicas trimmed the record under connected subscribers

Status: fixed

- **Found by** the client tester, a model: after two drains, 24 of 24 paused subscriptions failed with `NOT_FOUND`.
- **Cause.** A new replica saves a checkpoint as soon as it has copied a state. The 9 s in which nothing is trimmed counted from the node's start.
- **Fix.** A replica trims nothing for the 60 s of a lease after its start, if it has a checkpoint, has copied one, follows other replicas of its stage, or belongs to a replacement.
- **Rejected.** Copying leases with the state: it covers neither a restart nor a recomputation.
- **Cost.** Trimming, and the deletion of replaced versions, can be 60 s later.
- **Test.** `SlowReaderRetentionTest.newOrRestartedReplicasKeepTheLeaseOfACrashedConsumer`.
