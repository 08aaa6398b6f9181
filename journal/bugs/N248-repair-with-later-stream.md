# N248: Some lost blocks of stopped versions are not recomputed

Status: open, narrowed

- **Found by** the developer of the fix of [K2](K2-record-repair.md), a model.
- **Symptom.** Every copy of a block of a dropped or replaced version is damaged. Readers got an error although the input was retained, if a stream that was
  created later started before that block's end. They can still get one if 8c515bd9 or an earlier release stopped the version.
- **Cause.** A repair must read exactly the streams that the version read.
- **Fixed: a later stream.** The repair reads only the streams that `RecordEndEntry` counts, and the ingest log omits the rows of the others.
  `lastMembershipVersion` could not do that: a stream that is created while no query runs gets no new membership version.
- **Fixed: an earlier release, where the streams are certain.** Output of one table that ends at a finite time has read the table's first stream. It is recomputed if each other stream is
  unmatched, or starts after the lost span.
- **Open: several streams, or tables.** Nothing stored tells whether another stream was created before or after the drop. A guess could change stable rows, which is worse than the error.
- **Failed: the versions of catalog entries.** A table's entry that is older than the dropped query's proves nothing, since a moved replica rewrites the latter.
- **Not built.** Recomputing with each prefix of the stream list, and accepting the one with the right digest. A block stores no digest of its rows. The checkpoint has one of all output,
  so a match needs every other block of the record, or all input since its start.
- **Tests.** `RecomputedRecordTest.lostFirstBlockIsRecomputedWithoutALaterStream`, and `lostBlockOfAQueryThatAnEarlierReleaseDroppedIsRecomputed`. Its variant `BesideAnotherStream` is expected to fail.
  `readerOfAQueryThatAnEarlierReleaseDroppedGetsEveryRowOrTheGap` fails if that reader waits instead of getting the error.
