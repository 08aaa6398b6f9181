# U2: After a Kafka outage, the boundary passed the producers' backlog

Status: open

Admitted by the manual since [N37](N37-clock-after-broker-restart.md), and listed by a review of the caveats, by a model.

**Cause.** The clock was suspended for at most 10 s, less than some producers' backoff. And `--max-disorder` defaulted to the lag, so the first backlog in a partition made every other late.

**Fix.**

| Part | Rule |
|---|---|
| The wait | It lasts as long as the outage, which bounds an exponential backoff, up to the 2 minutes after which a Java producer fails its records. A restart continues it ([N2067](N2067-restart-with-the-broker.md)). |
| An outage that no agent saw | Each commit has the time at which Kafka last answered. The next run counts all time since then as an outage. |
| Backlogs in any order | With `--max-lag` alone, no row advances the boundary. Only the committed boundaries of the clock make a row late, so a replay rejects the same rows. |
| Memory for a long backlog | After 100,000 offsets without a boundary, a partition waits for one of the clock. If that is over 100,000 offsets further, `BacklogScan` reads up to it, and finds the earliest row after each fetch. The second pass advances the boundary to those times, but not before a loss. |

**Failed attempts.**

| Attempt | Why it failed |
|---|---|
| Rows advance the boundary 50,000 offsets later | One producer's longer backlog made another's late. |
| Rows advance it 2 minutes later, or only under memory pressure | Not built: each only moves that limit. |
| The downtime counts only if a partition has a new leader, or the machine's state shows an outage | A paused broker keeps its leader. It also counted the boundary's whole age at each restart within the wait. |

**Costs.** After an outage or a restart, a topic with only `--max-lag` sends no row for as long again, at most 2 minutes, plus the lag. Its boundary advances every 200 ms instead of with each row.
A long backlog is fetched and parsed twice, and its first row is sent after the first pass. An early row keeps all rows between its time and its offset in memory. Beyond half of the heap the command fails, and loses no row.
With `--max-disorder`, rows advance the boundary at once, as before. The offsets' metadata has version 5.

**Tests.** `OutageTrackerTest`, `PartitionReaderTest.aLongBacklog...`, and in `KafkaLossTest` `theBacklogOfOneProducerMakesNoRowOfAnotherLate`, `aLongBacklogOfOneProducerMakesNoRowOfAnotherLate` and `theTimeWithoutAnAgentCountsAsAnOutage`.
`OutageTrackerTest.theClockWaitsForAProducerWhoseBackoffExceedsTheOutage` is expected to fail.

## Counterexample to what remains

Kafka answers again at time R, and the agent waits until R + W, for any W.

| History | A producer | Right outcome at R + W |
|---|---|---|
| 1 | Has no row | Advance, since `--max-lag` keeps a quiet topic stable. |
| 2 | Has rows of the outage, and reconnects after R + W | Do not advance, since a committed span cannot change. |

Until R + W, neither producer sends the brokers a byte, so the agent must act alike. A hole instead of the advance would need an operator after each restart of a broker in history 1.
Late rows are bad rows, and stay in Kafka. Only markers exclude history 2.

The same holds for the first input of a stream, with R as its start. It knows neither of an earlier outage nor a bound of its length, and its W is the lag. Any greater W would delay every first start.

## The promises that conflict

These are those of the manual of 322e186d.

| | Promise | Source | Needs |
|---|---|---|---|
| A | Killing a broker neither loses nor repeats a row. The final record equals that of a failure-free run. | `docs/kafka.md`, first paragraph; `docs/guarantees.md`, stable output | W above every producer's backoff |
| B | After an outage, `--max-lag` is suspended for at most 10 s plus the lag. | `docs/kafka.md`, input | W of at most 10 s plus the lag |
| C | Output is stable and current 30 s after any fault other than a split. | `docs/guarantees.md`, correction | W below 30 s |
| D | With `--max-lag`, queries stay stable under a quiet sky, also if the pipeline has died. | `docs/live-input.md`, boundaries | A finite W |

By the counterexample, A contradicts each of B, C and D for a producer whose backoff exceeds that promise's W. A loss is worse than a delay, so the agent gives up B and C, and keeps D:

| Outage, or time without an agent | A | B | C | D |
|---|---|---|---|---|
| Up to 10 s | Holds if the backoff is at most 10 s or, after a restart of the agent, its downtime | Holds | Holds | Holds |
| 10 s to about 30 s | Holds if the backoff is at most the outage | Broken | Holds | Holds |
| Longer | The same, up to 2 minutes | Broken | Broken | Holds |

B and C are broken only for the streams of a topic whose boundary comes from the clock. Markers keep all four.

| Attempt to keep A and B | Why it fails |
|---|---|
| Advance after 10 s, and fill the span of the outage later | That producer also has rows after R + 10 s. A source can send no row without declaring its span complete. |
| Advance once every producer in `DescribeProducers` has written again | It lists only idempotent producers that have written before. The others would lose rows that they now keep. |

## Independent check

A tester, a model, confirms the counterexample for a producer that sends no byte during the wait. From reading, the tester listed four cases that it does not cover.

| Case | Fix | What remains | Test |
|---|---|---|---|
| A producer reconnects in time, but needs longer than the wait for its backlog. | Each row from before the outage's end that only the wait has kept from being late extends it; see [N3225](N3225-late-rows-prolong-the-wait.md). A partition that holds 100,000 offsets scans on to see such rows. | A producer that catches up at less than twice its live rate. After an outage that the run has observed, the limit of 2 minutes is [gone](#backlogs-that-the-agent-could-have-seen). | `KafkaLossTest.theClockWaitsWhileABacklogIsStillArriving` |
| A follower is cut off only from its leader, so the log's end is beyond the high watermark. | A log end offset beyond an unchanged high watermark withholds the boundary, and counts as an outage at the next probe ([N3282](N3282-cut-off-follower-without-a-fetched-record.md)). | The probe that first sees a high watermark still sets a boundary, so a record that stalls just then needs 200 ms plus a probe of its lag to spare. | `KafkaFollowerTest.theClockDoesNotPassARecordThatWaitsForAFollowerWhichAnswers` |
| After an outage of under 10 s, the wait could be 10 s without a conflict of promises. | It is, if a request has failed. | Not for a restart or a stall of the agent, since each of those, and each failover in the cluster, would then delay the output by 10 s. | `OutageTrackerTest.aShortOutageSuspendsTheClockForTenSecondsIfARequestHasFailed` |
| A group whose offsets were reset, lost or have expired counts as new. | The age of the boundary of each used stream counts as an outage, until the clock has set a boundary; but see [N3226](N3226-first-group-waits-after-files.md). | A stream that the agent learns only from a row after the wait. | `KafkaLossTest.aGroupThatHasLostItsOffsetsWaitsForTheProducers` |

**Costs.** A request that Kafka does not answer within 1 s stops the clock for 10 s plus the lag, so one every 10 s stops it for as long as that continues.
A new group on used streams waits up to 2 minutes. Each probe has one more request if a replicated partition has no new record.

## Backlogs that the agent could have seen

The counterexample needs a silent producer. The fixer, a model, found two cases in which the backlog was arriving, and reproduced each once on real processes, with the former agent beside the new one.

| Case | Fix | Late rows, before and after | Test |
|---|---|---|---|
| The agent needs longer than the wait to read the topic, so it sees the rows that extend the wait only after its end. A fetch that began before the wait was not checked at all. | A partition takes no boundary of the clock until the records that arrived during the wait are checked, each against the boundary of its own offset. A paused partition takes one at once, since it may need it to continue. | 157 and 0 of 250, behind 3 million rows with a lag of 1 s | `PartitionReaderTest.aSuspensionIsCheckedOnlyOnceItsRecordsAreFetchedAndConverted` |
| The backlog of a long outage needs more than 2 minutes. | Its rows extend the wait up to the time that it needs at twice the live rate: the outages that this run has observed since the last boundary of the clock, plus twice the backoff. The limit is at least 2 minutes. | 1,108 and 0 of 3,501, after a pause of the broker for 170 s | `OutageTrackerTest.theClockWaitsForTheWholeBacklogOfALongOutage` |

The first case also made `KafkaLossTest.theClockWaitsWhileABacklogIsStillArriving` depend on the agent reading 120,000 rows within 8 s.

**Cost.** After an outage of over 40 s, a producer whose clock has stopped or is far behind suspends the clock for that whole limit.

**Remains.** After an outage that the run has not observed, the limit is still 2 minutes ([N3600](N3600-stale-rows-suspend-the-clock.md)). `OutageTrackerTest.theClockWaitsForTheWholeBacklogOfALongOutageBeforeTheRun` is expected to fail.
