# U2: After a Kafka outage, the boundary passed the producers' backlog

Status: open

Admitted by the manual since [N37](N37-clock-after-broker-restart.md), and listed by a review of the caveats, by a model.

**Cause.** The clock was suspended for at most 10 s, less than some producers' backoff. And `--max-disorder` defaulted to the lag, so the first backlog in a partition made every other late.

**Fix.** The suspension lasts as long as the outage, which bounds an exponential backoff, up to the 2 minutes after which a Java producer fails its records. With `--max-lag` alone, the clock sets the boundary. Rows advance it only a batch of 50,000 offsets later, which bounds the held rows of a long backlog. The batches depend on the offsets alone, so a replay rejects the same rows. Suspending the rows by time was rejected, since a replay could not repeat it.

**Still open, and no fix is possible.** A producer that is disconnected for longer is indistinguishable from one without rows, as N37 shows.

**Costs.** After an outage, a topic with only `--max-lag` sends no row for as long again, at most 2 minutes. Its boundary advances every 200 ms instead of with each row.

**Tests.** `OutageTrackerTest`, `KafkaLossTest.theBacklogOfOneProducerMakesNoRowOfAnotherLate` and `PartitionReaderTest`. `OutageTrackerTest.theClockWaitsForAProducerWhoseBackoffExceedsTheOutage` is expected to fail.
