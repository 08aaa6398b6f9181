# N202: A stage withholds its tentative rows after a gap in its producer's output

Status: fixed

- **Found** in the recorded costs of the fix of K10, and on real processes as part of [N230](N230-slower-storm-correction.md).
- **Symptom.** If no reachable replica of a producer had a continuous history, a later stage emitted no tentative rows for its whole lookback,
  or until the correction. Stable rows are not affected.
- **Cause.** A lane that reads two lineages, or the edge of a gap, withholds all rows for one lookback, because some could be true for no input.
  During a correction no revision can repair that, since the producer's stable prefix advances and no longer continues into its tentative output.
- **Partial fix.** The stage asks for a `LineageReset`: the whole chain continues from empty state at one result time, so its rows are true for the input from then on.
  A tentative segment has one more byte, and consumers have one more request.
- **What remains.** While input is absent and the producer is reachable, the reset comes after three deadlines, and rows are late until then. Rows before the reset wait for the correction.
  Rows after it lack all earlier input, also reachable input. A lookback of under three deadlines gets no reset.
- **Rejected.** An immediate reset would lose the history for a whole outage, where a revision supplies exact rows after about 3 s.
  It is immediate only if no replica of a producing stage is reachable, since no revision can come then.
- **Tests.** In `MixedLineageTest`, `longFrameMeetsItsBoundWhenOneProducerPartitionBecomesUnreachable` passes, and
  `longFrameKeepsItsEarlierInputWhenOneProducerPartitionBecomesUnreachable` is expected to fail.

**Resolution.** Lineages and resets are deleted, and no stage withholds rows. Tests: `MixedLineageTest`, `InvariantTest.stagedQueryNamesExactlyWhatItLacks`. A lane that a stage must request still starts from empty state, and its label says so.
