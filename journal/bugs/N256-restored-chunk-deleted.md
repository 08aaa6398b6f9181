# N256: a chunk that was restored from a backup was deleted

Status: fixed

**Found by** the operator tester, a model. After the documented repair of one lost segment, 21 of 40 were in no log.

**Cause.** The salvage had split the chunk. The restored file replaced the first part and overlapped the second, and `EntryLog` deleted an overlapping chunk as a
trimmed one that a power loss had brought back.

**Fix.** Such a chunk is split into the entries that later chunks lack. If it was trimmed, it is trimmed again.

**Test.** `DamagedEntryTest.chunkFromABackupFillsTheGapsOfAllMembers`.
