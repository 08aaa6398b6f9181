# K6: Recovered rows cancel equal rows, or were discarded

Status: open

Known from the project's journal, docs and tests. Rows were missing after a crash or a bad row.

**Cause.** A restarted producer may continue, repeat or correct its input.

**Fix.** An error keeps the held rows. If the next input begins no later than the failed one, it is a correction, and they move to
`TABLE.rejected.jsonl`. Otherwise they are sent.

**Still open.** A recovered row still cancels one equal row. A producer that resends its last row and one that has a second, equal
row write the same bytes. Cancelling only in input that repeats from its start would duplicate every resent row.

**Tests.** `SpooledRowsTest.aProducerThatContinuesAfterABadRowLosesNoOtherRow`,
`SpooledRowsTest.correctedInputReplacesTheUnsentRowsOfTheFailedRun`, `SpooledRowsTest.equalRowsOnBothSidesOfACrashCountTwice`,
which is expected to fail.
