# N2981: With only `--max-lag`, the gap of deleted records ended within another producer's backlog

Status: open only for a backlog of over 2 minutes

Found by the tester of the agent's fixes, a model, on real processes. 131 of 150 rows were missing outside any gap.

**Cause.** The gap ended one lag after the first remaining row, although [U2](U2-backlogs-after-a-kafka-outage.md) accepts backlogs in any order.

**Fix.** It ends 2 minutes later, the time after which a Java producer fails a record, or at the clock if that is earlier.

**What remains** is a choice. A deleted backlog of over 2 minutes, directly before that of another producer, is not wholly in the gap. Only the clock would bound it.
Then any loss to the retention would make a gap of the whole remaining topic, days of rows, and `--on-gap abandon` would keep them out of the record for good.

**Costs.** The gaps of such a topic are up to 2 minutes longer.

**Tests.** `PartitionReaderTest.theGapOfDeletedRecordsCoversAnotherProducersBacklog`. `.theGapOfDeletedRecordsCoversABacklogOfOverTwoMinutes` is expected to fail.
