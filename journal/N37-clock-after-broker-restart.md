# N37: `--max-lag` passed the producers' backlog

Status: fixed

Found by the connectors tester, a model. Rows that producers had kept during a broker's restart were late.

**Cause.** The clock applied as soon as the broker answered.

**Fix.** `OutageTracker` suspends it for the length of the outage, at most 10 s, plus the lag.

**Costs and limits.** A quiet topic is stable that much later. Kafka cannot tell whether a producer still has records, so one that
reconnects later is still late. So is the second of two producers that share a partition, if their backlogs exceed
`--max-disorder`.

**Tests.** `OutageTrackerTest`.
