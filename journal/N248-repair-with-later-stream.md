# N248: Some lost blocks of stopped versions are not recomputed

Status: open

- **Found by** the developer of the fix of [K2](K2-record-repair.md), a model.
- **Symptom.** Every copy of a block of a dropped or replaced version is damaged. Readers get an error although the input is retained, if a stream that was
  created later starts before that block's end, or if an earlier release stopped the version.
- **Cause.** A repair must read exactly the streams that the version read. An earlier release stored nothing that tells which those were, so no exact repair is possible there.
- **Examined, not built.** Limiting the repair by `lastMembershipVersion`. A stream that is created while no query runs gets no new membership version, and a scan
  excludes a stream only by ending its partition's rows at that stream's start. It needs a filter by stream in the reads of the ingest log.
- **Test.** `RecomputedRecordTest.lostFirstBlockIsRecomputedWithoutALaterStream`, which is expected to fail.
