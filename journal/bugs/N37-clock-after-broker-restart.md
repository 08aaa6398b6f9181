# N37: `--max-lag` passed the producers' backlog

Status: documented

Found by the connectors tester, a model. Rows that producers had kept during a broker's restart were late.

**Cause.** The clock applied as soon as the broker answered.

**Fix.** `OutageTracker` suspends it for the length of the outage, at most 10 s, plus the lag.

**Costs.** A quiet topic is stable that much later.

**Still open, and no fix is possible.** The suspension is only a grace period. A producer that reconnects after it is late. So is the second
of two producers that share a partition, if their backlogs exceed `--max-disorder`. Until it reconnects, a producer with a backlog sends the
brokers nothing, exactly as one without rows does. `--max-lag` must advance the boundary for the second, in bounded time, and so also does for
the first. Only the producer can tell them apart, with a marker. The late rows are reported as bad rows, and remain in Kafka.

For a shared partition, take two runs in which the first producer's backlog reaches time T. In one, the second producer has no rows, and the boundary must become T minus `--max-disorder`.
In the other, its earlier rows arrive afterwards, and the boundary must not. The partition is equal until then, and a boundary cannot be retracted.

The same holds for a follower that answers the agent but is cut off from its leader: `ListOffsets` gives a client the high watermark, and not the end of the log.

**Tests.** `OutageTrackerTest`. Its `theClockWaitsForAProducerWithALongerBackoff` is expected to fail.

**Closed.** The manual states it as the meaning of `--max-lag`. Its test now asserts the documented behaviour.
