# N542: A query that fails just after a reboot cannot be replaced without a gap

Status: fixed

- **Found by** the developer of the fix of [N541](N541-failure-after-restart.md), a model, in simulation.
- **Cause.** A reboot loses the unsynced output and the boot memory. A run that delivered the burst and one that never read it can leave the same disk, and other SQL from the failure on would change stable rows of the first.
- **Changed.** The replacement began at the present and reported nothing. It is now refused unless it gives a `start`.
  The same holds after the eviction of a peer that has recorded no failure. A replacement is also refused while an earlier version has failed in this way.
- **Rejected, not built.** A sync before each stable delivery: a stalled disk would stop the output. Assuming that the earlier run would have failed too: quotas depend on batch edges, the heap and other queries.
- **Tests.** `FailureAfterRestartTest.replacementAfterARebootLeavesAGapOnlyIfItGivesAStart`, `replacementIsRefusedIfAnEarlierVersionCannotBeContinued`, and `replacementAfterARebootContinuesAtTheEndOfTheRecord`, which is expected to fail.
- **Fixed later.** The frontier is now [synced before delivery](../durable-delivery.md). The refusal remains after a lost disk or the eviction of a replica that had not failed, where no node can know the end.
  Since [N830](N830-undetected-rollback-of-the-delivered-frontier.md), the operator confirms the end after a reboot, with `boundary`.
