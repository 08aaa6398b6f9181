# N9: FORCE RECOVERY trusted an empty member

Status: fixed

**Found by.** The durability tester, a model.

**Symptom.** The statement reported success, but 0 of 100 rows were readable and the partition stayed down.

**Cause.** It probed only the current members, and the trust rule had no override for a set that the chosen node is not in.

**Fix.** It probes all holders. The chosen copy counts as complete for all sets up to the current one, for 10 s, since those sets
may commit again. The statement fails if only empty copies answer, and no longer passes over the best copy because its disk is
stalled.

**Test.** `HistoryLossTest.forcedRecovery...`.
