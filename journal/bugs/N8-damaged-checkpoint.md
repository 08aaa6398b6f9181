# N8: A damaged checkpoint erased a trimmed log

Status: fixed

**Found by.** The durability tester, a model.

**Symptom.** One flipped bit shrank the log from 40 MB to 41 bytes at the start.

**Cause.** Without a checkpoint, all chunks followed an apparent gap, and such chunks were erased as unacknowledged.

**Fix.** A chunk is erased only if it begins after the last synced one. That alone leaves no state to replay from, since the
entries that define streams are trimmed, so a second checkpoint is written once per chunk. Trimming waits for both.

**Test.** `DamagedEntryTest.trimmedLogIsReplayedWithoutItsCheckpoint`, `chunksThatCannotBeReplayedAreKept`.
