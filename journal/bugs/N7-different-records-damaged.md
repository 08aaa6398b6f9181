# N7: Damage in different records lost the chunk and all earlier ones

Status: fixed

**Found by.** The durability tester, a model.

**Symptom.** With one flipped bit on each of two members, a query lost 65 of 70 s.

**Cause.** Each member dropped the whole chunk. The salvage at a start kept only a prefix, and copying ended at the first entry
that nobody had.

**Fix.** `ChunkSalvage` splits the chunk into its intact runs, so only damaged entries become gaps. A holder serves whatever it
has of a gap. The split reads and writes one chunk on the event loop. A power loss before its sync leaves a larger gap, whose
entries are still in the `*.damaged` file.

**Test.** `DamagedEntryTest.membersRepairDifferentRecords...`, for a sealed and for the last chunk.
