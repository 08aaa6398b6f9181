# N2981: With only `--max-lag`, the gap of deleted records ended within another producer's backlog

Status: open only for a backlog of over 2 minutes whose records have timestamps from before their send

Found by the tester of the agent's fixes, a model, on real processes. 131 of 150 rows were missing outside any gap.

**Cause.** The gap ended one lag after the first remaining row, although [U2](U2-backlogs-after-a-kafka-outage.md) accepts backlogs in any order.

**Fix.** It ends 2 minutes after that row or its record's timestamp, whichever is later, or at the clock if that is earlier. The deleted records were appended before that record, and a Java producer
fails a record 2 minutes after its send. So the gap covers any backlog if the topic has `message.timestamp.type=LogAppendTime`, or Java producers with the default timestamps and `delivery.timeout.ms`.

**What remains.** With a longer delivery timeout, or a row's time as its timestamp, the remaining records do not show when they arrived. A deleted backlog of over 2 minutes, directly before that of
another producer, is then not wholly in the gap.

| Rejected | Why |
|---|---|
| End the gap at the clock | Any loss to the retention would make a gap of the whole remaining topic, days of rows, and `--on-gap abandon` would keep them out of the record for good. |
| End it at the clock minus `retention.ms` | `DeleteRecords` and `retention.bytes` delete later records, and the log does not show which applied. |
| End each stream's gap at its own first row | It is wrong for a stream with two producers, and ends at the clock for a stream that a partition lacks. |

**No rule can tell the cases apart.** The fixer, a model, sent two histories to a real broker, from producers without idempotence, with each row's time as its timestamp.

| History | Deleted records, offsets 1 to 690 | Remaining records | Least right gap |
|---|---|---|---|
| 1: two backlogs after an outage | Seconds 10 to 699 | Seconds 100 to 799 | Up to second 700 |
| 2: no outage | Seconds 1 to 99 | The same | Up to second 100 |

The broker's answers were equal: the records, the offsets of the start, the end, the maximum timestamp and 90 times, `DescribeProducers` and `DescribeLogDirs`. So the agent must give both the same gap, which ended at second 221.
The backlog of history 1 can end at any time up to the present, so only a gap up to the clock always covers it.

That rule was built and run on the same histories. Both records then had none of the 700 remaining rows, instead of 578. Without an outage, it would keep every intact row of the topic out of the record, after each loss to the retention, so it was not kept.
A tester, a model, confirmed that no exact rule exists. The gap up to the clock is sound, so a fix at that cost does.

**Costs.** The gaps of such a topic are up to 2 minutes longer, plus the age of the first row at its send.

**Tests.** `PartitionReaderTest.theGapOfDeletedRecordsCoversAnotherProducersBacklog` and `.theGapOfDeletedRecordsCoversABacklogUpToTheTimestampOfTheNextRecord`. `.theGapOfDeletedRecordsCoversABacklogOfOverTwoMinutes` is expected to fail.
