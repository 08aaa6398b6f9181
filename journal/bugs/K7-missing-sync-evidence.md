# K7: Damage that leaves no evidence of a sync

Status: fixed

**Found by.** Known from the project's journal and docs.

**Symptom.** In files of b29907f, a damaged last record was removed as a torn write. Its pauses are not marked abandoned. A file
lost with its `synced-*` file looked never synced.

**Cause.** The evidence was never stored, or was lost too.

**Fix.** Fixed: a last record whose sectors were all written, or whose length has one flipped bit, is damage. An ingest copy with
a checkpoint and no `synced-*` file is unrepaired. No fix is possible for the rest, because two histories leave the same bytes: a
synced record of b29907f that is truncated or zeroed equals a torn one.
A pause of b29907f is logged as ordinary empty segments, and its checkpoint has no trace of it. `PauseMigration` now derives
it from the retained entries (`PauseMigrationTest`), which reads every chunk's index once at the upgrade. It runs if b29907f wrote the oldest chunk or created the table, so it also covers entries that were copied to a new member. A trimmed pause
leaves the same state as input without rows.

**Test.** `RecordFileRecoveryTest.flippedBitInTheLastRecordOfTheFirstReleaseIsDamage`,
`LostChunkTest.chunkThatIsLostWithItsRangeFileIsDamageToo`. Expected to fail:
`RecordFileRecoveryTest.truncatedSyncedRecordOfTheFirstReleaseIsDamage`.

**Spools.** Fixed: after its first sync, a spool has a marker outside the directory of its files, so a missing `synced-*` file or directory is
damage. `ingest` also detects the loss of a whole spool (N270). `LostSpoolFileTest` shows it.

**Closed** by [requiring proof](../restored-copies.md), which replaces what this page calls open.
