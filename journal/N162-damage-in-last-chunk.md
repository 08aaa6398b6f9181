# N162: damage in the last chunk cost every later row of it

Status: open

**Found by** the tester of the ingest fixes, a model. With every copy damaged, a query read 0 of 200 rows that were intact on both disks.

**Fixed part.** A damaged entry of an unsealed chunk is dated at the checkpoint's last row, and `IntactSpans` counted only the
chunks before a gap. It now counts all of them. `DamagedEntryTest.rowsAfterAnEntryThatEveryMemberHasLostStayReadable` shows it.

**Open part.** An unsealed chunk has no index, so `ChunkSalvage` ends at damage that covers several records, as a bad sector does.
The later entries stay in the renamed file, and an intact member repairs them. They are lost only if every copy is damaged.

**Not attempted.** Searching for the next valid checksum finds the entries but not their log indexes, which they do not store. A
wrong index would make replicas differ. A fix needs a stored anchor, such as the file position of the checkpoint's entry.

**Test.** `DamagedEntryTest.membersRepairDifferentSectorsOfTheLastChunk`, which is expected to fail.
