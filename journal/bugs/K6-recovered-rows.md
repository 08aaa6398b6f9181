# K6: Recovered rows cancel equal rows, or were discarded

Status: fixed

Known from the project's journal, docs and tests. Rows were missing after a crash or a bad row.

**Cause.** A restarted producer may continue, repeat or correct its input.

**Fix.** An error keeps the held rows. If the next input begins no later than the failed one, it is a correction, and they move to
`TABLE.rejected.jsonl`. Otherwise they are sent.

A spool stores the id of its anonymous pipe. A pipe delivers each byte once, so the next reader of the same pipe cancels no row.

**Still open, and no fix is possible.** For any other input, take a spool that holds row R, and a restart whose input begins with R.
If the producer has repeated its unacknowledged input, the record must have R once, as the docs promise. If it has continued with
an equal row, the record must have R twice. The agent sees the same spool and the same bytes in both cases:

- A new pipe or connection does not tell what its producer has sent before.
- A named pipe keeps its identity when its producer restarts and repeats.
- A rotated file can begin with the block that its producer had not finished, or with new rows.

Only a position from the producer, such as a sequence number in the row, separates the cases. Kafka has one, and is not affected.

**Tests.** `AgentHandoverTest.equalRowsOfOneAnonymousPipeCountTwice`,
`SpooledRowsTest.aProducerThatContinuesAfterABadRowLosesNoOtherRow`,
`SpooledRowsTest.correctedInputReplacesTheUnsentRowsOfTheFailedRun`, `SpooledRowsTest.equalRowsOnBothSidesOfACrashCountTwice`,
which is expected to fail.

**Closed** by [the redesign](../agent-continuity.md). No rule can continue in both histories, so the agent stops until `--on-overlap` decides. `SpooledRowsTest.aRowThatEqualsAHeldRowStopsTheAgentUntilAnOptionDecides`.
