# Input that is dated ahead of the clock

## Problem

At b29907f nothing compared event time with a clock, and retention, `latest`, fences and the filling of paused streams all
took a maximum or an upper median over streams. One row dated 2072 therefore deleted a table's history and moved every later
start to 2072. `ClockSkewTest`, run there without its `ALTER TABLE` statement, failed in 15 of 20 cases:

| Test | At b29907f |
|---|---|
| `rowOrBoundaryBeyondTheSkewIsRefusedAndTheStreamStaysUsable` | The row was acknowledged |
| `onlyStreamDoesNotAdvanceTheRetention` | Of 4,501 rows, the record kept 1; with the stream closed, the table kept 408 |
| `newQueriesReplacementsAndStreamsStartAtTheOtherStreams`, `onlyStreamDoesNotAdvanceLatestBeyondTheClock` | The start was in 2072 |
| `pausedStreamDoesNotFollowAStreamThatIsAhead` | The resumed stream got "other rows are already committed" |
| `statusNamesOnlyTheSiteWhoseClockIsAnHourFast` | `PIPELINE_SILENT` for both healthy sites |

There are two independent defences, because `unlimited` turns the first one off.

## Admission: whose clock

| Option | Verdict |
|---|---|
| The primary's clock | One slow node ends every healthy source of its region, and a refusal deletes the segment from the spool. |
| Defer the segment until its time comes | Loses nothing, but a row of 2072 blocks its stream for good, and nobody is told. |
| The median of the members' clocks | Two of three members are in one region, and probably share a time server. |
| Refuse only if every member's clock agrees | Chosen (`ClockGuard`). Heartbeats carry the clocks. While one is unknown, the segment is deferred. A single member also asks for the source's clock. |

The price is that one fast node weakens admission by its error. The second defence covers that.

The agent rejects such a row itself. The cluster could only refuse the whole segment, and by then `--max-disorder` would have made
every later row late. The agent too needs two clocks to agree.

Stored tables get the default of one minute. A table with streams cannot be dropped, and the documented hourly job for versioned
tables declares a boundary an hour ahead, so the upgrade needed `ALTER TABLE ... SET`.

## Retention

| Option | Verdict |
|---|---|
| Limit the frontier to the wall clock | The first idea. It still deletes a replay of 2019 after one row of 2072. |
| Require a second stream to confirm the time | An agent advances all of its streams together, so one row confirms itself. It also never trims a table with one stream. |
| Also keep each row for the retention in wall time | Safe against any wrong date, but a backfill of a year would fill the disks. |
| A frontier counts once the clock has reached it | Chosen (`RetentionClock`), for ingest logs, records and replaced versions. It keeps one pending frontier and stores nothing. |

Input in a simulated future is therefore not trimmed. A wrong date in the past is still indistinguishable from a gap.

## `latest`, and fences

`SiteTimes` ignores streams that are more than a minute ahead, unless several sites are and form the majority. Without that
exception, a paused stream would stop every query in simulated time.

A fence was the hard part. Its time was the partition's latest time, and a new stream or version had to start at the largest
fence time, since consumers may advance that far. But a consumer is limited by any one unclosed stream that it reads. So the start
is now the smallest limit among the streams of each affected scan. For that to be near the present, the fence itself must be: it
takes the partition's smallest frontier if the latest time is more than a minute after that. This rule uses no clock, so the log
format is unchanged. A fence that carried the clock would have needed a new entry type.

Two cases remain, and are documented. A query whose unclosed streams are all ahead has stable output up to there, so nothing that it
reads can start earlier. And an ended query ignores new streams by reading its partition only up to their start.
