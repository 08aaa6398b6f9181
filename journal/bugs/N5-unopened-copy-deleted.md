# N5: An unopened copy counted as absent, and was deleted

Status: fixed

**Found by.** The durability tester, a model.

**Symptom.** After full disks and a restart, 0 of 245,760 acknowledged rows remained.

**Cause.** A node whose copy could not be opened answered that it had no history. The new member then counted as complete, told
later members that the history was trimmed, and the old copy was released.

**Fix.** Such a node gives no answer. "Trimmed" is now an index that a holder stores once the retention has passed it (`AIMB` 2),
and is never inferred from absence. A copy is also never deleted for an entry that is no later than its log. The history messages
changed.

**Test.** `HistoryLossTest.copyThatCannotBeOpenedDoesNotCountAsAbsent`.
`soak --lifecycle` finds the planted bug `unopened-copy-counts-as-absent`.
