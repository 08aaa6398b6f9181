# N248: Some lost blocks of stopped versions are not recomputed

Status: open

- **Found by** the developer of the fix of [K2](K2-record-repair.md), a model.
- **Symptom.** Every copy of a block of a dropped or replaced version is damaged. Readers got an error although the input was retained, if a stream that was
  created later started before that block's end. They still do if an earlier release stopped the version.
- **Cause.** A repair must read exactly the streams that the version read.
- **Fixed: a later stream.** The repair reads only the streams that `RecordEndEntry` counts, and the ingest log omits the rows of the others.
  `lastMembershipVersion` could not do that: a stream that is created while no query runs gets no new membership version.
- **Open: an earlier release.** It stored nothing that tells which streams existed. A guess could change stable rows, which is worse than the error.
- **Not built.** Recomputing with each prefix of the stream list, and accepting the one with the right digest. A block stores no digest of its rows. The checkpoint has one of all output,
  so a match needs every other block of the record, or all input since its start.
- **Tests.** `RecomputedRecordTest.lostFirstBlockIsRecomputedWithoutALaterStream`, and `lostBlockOfAQueryThatAnEarlierReleaseDroppedIsRecomputed`, which is expected to fail.
  `readerOfAQueryThatAnEarlierReleaseDroppedGetsEveryRowOrTheGap` fails if that reader waits instead of getting the error.
