# N80: A full disk kept a partition closed, and blocked deletions

Status: fixed

**Found by.** The durability tester, a model, and a review of the code by a model.

**Symptom.** A partition that failed to open stayed closed until an unrelated statement. Deletions waited behind a write that
lacked space.

**Cause.** Only a catalog change or a peer retried the opening. The write queue ran strictly in order.

**Fix.** Opening is retried until it succeeds. While a write is failing, deletions of files that no queued operation needs
overtake it, as they may in a power loss. So do the prefetches that trimming waits for. A deletion that first needs a new
checkpoint or catalog version still needs free space.

**Test.** `HistoryLossTest.partitionOpensOnceItsDisksHaveSpace`, `DiskRecoveryTest.deletionAndPrefetchOvertakeAFailingWrite`.
