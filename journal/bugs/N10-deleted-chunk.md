# N10: A deleted chunk looked trimmed, and hid the earlier ones

Status: fixed

**Found by.** The recovery tester, a model.

**Symptom.** Nothing was logged, and a new query lost 67 of 75 s, including an intact chunk.

**Cause.** Everything below the last gap counted as trimmed.

**Fix.** A gap that no holder can fill, and that the retention has not passed, is logged as an error. Earlier chunks are copied to
new members. `IntactSpans` derives from their indexes which times the lost entries cannot have had rows in, and scans read those.

**Test.** `LongLogTest.rowsBeforeALostChunkStayReadable`, `DamagedEntryTest.chunksBeforeALostOneAreCopiedToANewMember`,
`HistoryRetentionTest.queryReadsTheRowsBeforeALostChunk`.
