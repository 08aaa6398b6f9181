# N162: damage in the last chunk cost every later row of it

Status: fixed

**Found by** the tester of the ingest fixes, a model. With every copy damaged, a query read 0 of 200 rows that were intact on both disks.

**Cause.** An unsealed chunk has no index, and its records did not store their log indexes. So `ChunkSalvage` ended at damage that
covered several records, as a bad sector does. It also dated a damaged entry at the checkpoint's last row, and `IntactSpans` counted
only the chunks before a gap.

**Fix.** In format `AILG` 2, each record begins with its entry's index and the end of all earlier rows, which is all that a chunk
header has. The salvage searches for the next valid record, also across unreadable sectors and a lost file header. `IntactSpans` counts
all chunks. A chunk of version 1 is sealed at the first append, which gives it an index.

**Rejected.** One anchor in the checkpoint would lose the entries between two damaged sectors.

**Cost and limit.** 17 bytes and one memory copy per entry. The log still ends at a damaged entry after the checkpoint, which is at most 2 s
behind the commits. That entry may be a stream's creation or a term's start, so the later ones have no defined meaning. If every member has
such damage, `FORCE RECOVERY` leaves those spans open for their sources.

**Version 1.** If a sealed chunk has lost its index, the entries after the last damage are counted back from its summary. In an unsealed chunk, a run of intact entries is
located by the checkpoint: where that covers a segment but not the next, the first is its last entry.

**Open, and no fix is possible.** For any other run, nothing stored says how many entries the damage covers: one long entry and several short ones leave the same bytes. Nor is
the end of the file the checkpoint's index, since the chunk may be from an older backup. A guessed index would duplicate rows once another holder fills the gap.
`ChunkVersionTest.entriesAfterSeveralDamagedOnesAreKeptInAnUnsealedChunk` is expected to fail.

**Tests.** `DamagedEntryTest.membersRepairDifferentSectorsOfTheLastChunk`, `.rowsAfterASectorThatEveryMemberHasLostStayReadable` and
`.rowsAfterAnEntryThatEveryMemberHasLostStayReadable`; `ChunkVersionTest` for version 1.

**Closed** by [requiring proof](../restored-copies.md), which replaces what this page calls open.
