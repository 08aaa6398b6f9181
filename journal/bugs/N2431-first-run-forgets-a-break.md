# N2431: A first run forgot a file that it had missed

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. 40 rows were missing without a gap.

**Cause.** [N2260](N2260-gap-at-a-first-start.md) also applied after a wait for the file or for its lock.

**Fix.** It applies only to a command that has not waited for either.

**Costs.** None.

**Tests.** `UnprovenSpanTest.aFirstRunThatHasWaitedForItsFileLeavesAGapAfterAMissedOne`.
