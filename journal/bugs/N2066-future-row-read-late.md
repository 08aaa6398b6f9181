# N2066: A row beyond `max_clock_skew` that was read late made the next minute late

Status: fixed

Found by the connectors tester, a model, on real processes. A row 70 s ahead, read 15 s after it was written, made 493 of 560 rows late.

**Cause.** The row was compared with the clock at parsing.

**Fix.** A row is suspect if it is more than the skew after both the latest row and the earliest time at which it can have arrived: when the input was last idle, or the timestamp of its Kafka record. It is accepted, but advances no boundary. It counts once the input is idle and the clock has reached it, at a marker without a time, or after 10,000 suspect rows in sequence. [N2822](N2822-suspect-rows-stop-a-topic.md) has the rule for a topic. An ordinary row discounts it. Rejecting it would lose the first valid row after a quiet period.

**Costs.** Unlike in a run without the delay, the row enters the record. A suspect marker waits likewise, until the clock, or an ordinary row or marker has reached it. An earlier one of those discounts it, and it is then no bad row.

**Tests.** `ClockSkewCommandTest.aRowThatWasAheadOfTheClockAndIsReadLateMakesNoRowLate` and `PartitionReaderTest.aRowOrMarkerThatWasBeyondTheClockSkewAtItsRecordTimeAdvancesNoBoundary`.
