# N202: A stage withholds its tentative rows after a gap in its producer's output

Status: open

- **Found** in the recorded costs of the fix of K10.
- **Symptom.** If no reachable replica of a producer has a continuous history, a later stage emits no tentative rows for its whole lookback,
  or until a revision or the correction. That exceeds `max_delay`, also for keys whose input is reachable. Stable rows are not affected.
- **Cause.** A lane that reads two [lineages](../docs/architecture.md#lineages), or the edge of a gap, withholds all rows for one lookback, because some could be true for no input.
- **Attempts.** None, for lack of time. The fix of K10 stays, because the wrong rows that it prevents are worse.
- **Test.** `MixedLineageTest.longFrameContinuesWhileOneProducerPartitionIsUnreachable`, expected to fail. It has not been reproduced on real processes.
