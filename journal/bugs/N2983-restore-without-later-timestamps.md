# N2983: After a timestamp that was ahead, the gap of a restore began too late

Status: open only for a restored log that is shorter than the fetched one

Found by the tester of the agent's fixes, a model, on real processes. 21 rows were missing outside any gap.

**Cause.** Without a record later than all fetched ones, [N2824](N2824-restored-broker-reuses-its-epoch.md) assumed the latest possible offset.

**Fix.** If the last fetched record is replaced, and neither an epoch nor a timestamp shows where the loss begins, the gap reaches from the group's offset to that record.

**What remains.** A restored log that is still shorter than the fetched one looks like an exact truncation at its end, whose earlier records must be sent. Comparing the partition's current leader epoch with the fetched one would tell most of these apart. That is not built.

**Costs.** The intact rows of those offsets are in the gap too. The metadata has one more offset.

**Tests.** `KafkaLossTest.theGapOfARestoreNeedsNoLaterTimestamps`. `.theGapOfARestoreNeedsNoLaterTimestampsInAShorterLog` is expected to fail.
