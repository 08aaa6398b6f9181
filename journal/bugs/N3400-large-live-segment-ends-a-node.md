# N3400: One live segment of 6 MB per region ends nodes of 256 MiB

Status: fixed for pushed rows

- **Found by** the tester of the record, a model, on real processes. 322e186d has it too.
- **Symptom.** Without a fault, one or two of three nodes exited with `OutOfMemoryError`, in 4 of 4 runs. It took 14 queries that filter different columns, and so have their own input sessions. No row was lost.
- **Cause.** On a `LIVE` link, each session could queue a whole message, whatever the node held. The member held 118 MiB of encodings of the segments, and the reader 77 MiB of partial messages, against a quota of 32 MiB.
- **Fix.** While the node is over that quota, the `INPUT` sessions of a link are not writable until its queue is empty. A subscription without credit holds no rows. Other services are not delayed.
- **Cost.** In that state, input with small rows waits for the large messages of its link.
- **Rejected, from reading.** Announcing a large segment without rows. Each session would fetch it, and the member reads the answers at the same time.
- **Limit, from reading.** A fetch checks for credit before it reads, so fetches that begin together can still exceed the quota.
- **Test.** `LargeMessageTest.inputSessionsTakeTurnsWhileTheQueuedMessagesExceedTheQuota`. The tester's case ended no node in 3 of 3 runs, and one without the fix.
  Its variant with faults, which had ended nodes in 2 of 2 runs, ended none in one run.
