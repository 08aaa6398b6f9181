# K11: A replacement rewrote stable rows after lost disks and a failure

Status: fixed

- **Found.** It was known from the project's journal, docs and tests. The recovery tester, a model, showed it: 40 delivered rows became 30.
- **Cause.** A replica without files counted as new, so its frontier was final, and the replacement began there.
- **Fix.** A run is a replica's first only if it was assigned after the process had read the leader's catalog (`FirstRunTracker`). The eviction
  of a peer and a recomputed version had the same mistake, and now leave the frontier open too. The replacement then begins at a fence.
- **Cost.** One catalog call at each node start. The old version must be resumed with more memory to reach the fence; until then, readers get its error.
- **Test.** `StoppedRecordTest.replacementAfterLostDisksAndAnEarlierFailureKeepsTheDeliveredRows`.
