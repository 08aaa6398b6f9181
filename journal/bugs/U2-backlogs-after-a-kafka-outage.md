# U2: After a Kafka outage, the boundary passed the producers' backlog

Status: open

Admitted by the manual since [N37](N37-clock-after-broker-restart.md), and listed by a review of the caveats, by a model.

**Cause.** The clock was suspended for at most 10 s, less than some producers' backoff. And `--max-disorder` defaulted to the lag, so the first backlog in a partition made every other late.

**Fix.** The suspension lasts as long as the outage, which bounds an exponential backoff, up to the 2 minutes after which a Java producer fails its records. A restart continues it ([N2067](N2067-restart-with-the-broker.md)). With `--max-lag` alone, the clock sets the boundary. Rows advance it only a batch of 50,000 offsets later, which bounds the held rows of a long backlog. The batches depend on the offsets alone, so a replay rejects the same rows. Suspending the rows by time was rejected, since a replay could not repeat it.

**Costs.** After an outage, a topic with only `--max-lag` sends no row for as long again, at most 2 minutes. Its boundary advances every 200 ms instead of with each row. With `--max-disorder`, rows advance it at once, as before.

**Tests.** `OutageTrackerTest`, `KafkaLossTest.theBacklogOfOneProducerMakesNoRowOfAnotherLate` and `PartitionReaderTest`. `OutageTrackerTest.theClockWaitsForAProducerWhoseBackoffExceedsTheOutage` is expected to fail.

## Counterexample to what remains

Kafka answers again at time R, and the agent waits until R + W, for any W.

| History | A producer | Right outcome at R + W |
|---|---|---|
| 1 | Has no row | Advance, since `--max-lag` keeps a quiet topic stable. |
| 2 | Has rows of the outage, and reconnects after R + W | Do not advance, since a committed span cannot change. |

Until R + W, neither producer sends the brokers a byte, so the agent must act alike. A hole instead of the advance would need an operator after each restart of a broker in history 1.
Late rows are bad rows, and stay in Kafka. Only markers exclude history 2.

**The earlier limit of 10 s plus the lag cannot hold beside the fix.** With W = 10 s, history 1 needs the advance that makes the rows of a producer with a backoff of 20 s late. So each W trades time against rows, and the rows come first.

| Attempt to keep both | Why it fails |
|---|---|
| Advance after 10 s, and fill the span of the outage later | That producer also has rows after R + 10 s. A source can send no row without declaring its span complete. |
| Advance once every producer in `DescribeProducers` has written again | It lists only idempotent producers that have written before. The others would lose rows that they now keep. |

## What the counterexample does not cover

An outage that changes no leader, and lies wholly between two runs, causes no wait. Waiting at every start would cover it, but delay each restart by its downtime. This is a choice.

One producer's backlog of over 50,000 offsets in a partition can make that of another late, although both arrive during the wait. This is not fixed. The agent could read each backlog twice, first for the earliest time after each offset,
but it would have to hold up to all rows of the outage, and its sorter has no files.
