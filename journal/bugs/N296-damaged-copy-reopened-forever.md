# N296: an ingest partition stopped for good after damage on one member

Status: fixed

**Found by** `soak --lifecycle`. The member reopened its copy ten times a second, and the partition had no primary, although its other member was intact.

**Cause.** Its checkpoint and an older chunk were damaged. Without a checkpoint, every chunk counted as the log's tail, whose damage is removed
by reopening the copy. But that verifies only what follows the fallback checkpoint, so the scrub found the same damage again.

**Fix.** The tail begins after the later of the two checkpoints. Earlier damage is copied from another member, as usual.

**Test.** `DamagedCheckpointAndChunkTest`.
