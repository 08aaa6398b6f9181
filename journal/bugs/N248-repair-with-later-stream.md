# N248: Some lost blocks of stopped versions are not recomputed

Status: open, narrowed. No fix is possible for the rows on which the candidates differ.

- **Found by** the developer of the fix of [K2](K2-record-repair.md), a model.
- **Symptom.** Every copy of a block of a dropped or replaced version is damaged. Readers got an error although the input was retained, if another stream started before that block's end.
- **Cause.** A repair must read exactly the streams that the version read. cc10a336 and earlier releases did not store how many there were at the stop.
- **Fixed: a later stream.** The repair reads only the streams that `RecordEndEntry` counts, and the ingest log omits the rows of the others.
  `lastMembershipVersion` could not do that: a stream that is created while no query runs gets no new membership version.

## Fix for versions of earlier releases

A version has read a prefix of each table's streams. `StreamCountSearch` finds it:

1. Streams that the query does not match, or that start after the record, make no difference. If one candidate remains, it is taken.
2. A stream whose committed frontier is before the record's end was not read, and neither was a later one.
3. For each other candidate, the largest first, a *trial* repair computes the record from the retained input. No replica copies a trial.
4. A trial that differs from an intact block is excluded. So is one that does not give the digest in the replica's checkpoint, if the intact blocks and the trial cover all output. One that does give it is proven.
5. Without a proof, only the times are recomputed at which the remaining candidates have equal rows. A trial that fails counts as different at all times.

A replica that has lost its checkpoint now keeps the blocks after its first damaged one, which step 4 needs.

**Cost.** One computation of the record per candidate, until the proof; readers of the damaged span wait for that. The catalog has the new kind `repair_streams` during a repair.

## What remains, and why no fix is possible

Two candidates give different rows in the lost span, agree with every intact block, and the digest is lost or covers trimmed output. These two histories leave the same catalog, input and files:

- **A.** Streams 1 and 2 are created, and then query q. Stream 2 sends one row at second 0. q is dropped at second 60.
- **B.** Stream 1 and q are created. q is dropped at second 60. Stream 2 is created with `start = 'earliest'`, and sends the same row.

Both streams have the same membership version, since no query runs at their creation. In both, a replica of q then moves and the table gets a stream with a later start, which rewrites their catalog entries.
After the upgrade, every replica of q loses its disk. A has delivered the row, and B has not. Any recomputation changes the stable record in one of them,
so the reader gets the error that names the gap. 

## One differing row made all spans gaps

A reviewer, a model, found that: the candidates were compared by one digest per damaged span. `OutputDigests` now has up to 1,024 buckets of result time, and each run of equal buckets with rows gets a repair, eight at a time.
When those are done, another search divides the rest into shorter buckets, until no equal bucket has rows. That costs the trials again.

Equal rows stay in the gap if they share a result time with differing ones, or if each of more than 512 buckets differs. A digest per row was rejected, since its memory and the number of repairs would have no bound.

**Limit of the proof.** Step 2 assumes that the ingest log has lost no committed span. If it has, step 4 still excludes a wrong candidate while the digest is intact.

**Tests.** In `RecomputedRecordTest`: `lostFirstBlockIsRecomputedWithoutALaterStream`, `lostBlockOfAQueryThatAnEarlierReleaseDroppedIsRecomputed` with its variant `BesideAnotherStream`, `digestDecides...`, `intactBlocksDecide...` and
`erasedRecordOfAnEarlierReleaseIsRecomputedIfTheOtherStreamChangesNoRow`. `erasedRecordOfAnEarlierReleaseIsAGapIfNothingTellsItsStreams` runs a history of each kind, and requires the error.
`rowsBeforeTheFirstDifferenceOfTheCandidatesAreRecomputed`, `onlyTheRowsOnWhichTheCandidatesDifferAreGaps` and `OutputDigestsTest` cover the buckets. `erasedRecordOfAnEarlierReleaseIsRecomputedAlthoughNothingTellsItsStreams` is expected to fail.
