# The agent through a pause, and holes after a restore

## Problem

Two runs lost rows without a word.

- A site was paused and its pipeline restarted. The agent exited. After `RESUME`, `ingest --resume` skipped 1,182 rows as
  "committed", because the primary fills a pause with empty segments, and `abandoned_spans` stayed empty.
- All nodes were restored from a copy. `ingest --resume` took the larger of the cluster's frontier and the spool's boundary, and
  skipped 6,024 rows that only the spool called committed. Queries waited with the cause `recovery`.

Both treat one timestamp as "everything before this is in the record". The agent now keeps three span sets per stream: present
(the cluster's committed spans, and spooled segments), abandoned, and missing.

## Pauses

The fill of a pause is now logged as abandoned. That flag was already in the log's format. Pauses that b29907f logged stay unmarked.

| Option for a running agent | Verdict |
|---|---|
| Catch `CONFLICT`, read the status, cut the segment and resend | Rejected. The spool releases a refused segment, so a crash at that moment loses its rows. The status may come from a member that lags, so a pause cannot be told from different content. |
| Stop reading until `RESUME` | Rejected. It blocks the pipeline, overflows a UDP queue, and stops the agent's other streams. |
| The segment says that it tolerates a pause, and the receipt names the omitted rows | Chosen. The primary decides on its log, and the verdict holds once the receipt's position is committed. The spool releases the segment only after the rows are synced to their file. |

A pause can last for days. Resending all deferred segments every 200 ms would be quadratic, so one is resent per period, and two more
for each that is logged. The command exits with 0 when rows were stored in the file: a supervisor must not restart it for that.

## Holes

- A span that a spool knows of and the cluster lacks is sent only from the input's first row to its end. Sending from the cluster's
  frontier would declare the span empty when a pipe continues, which is worse than the original fault.
- The old spool is the only evidence of that span until a later segment is committed, so it is not deleted before.
- The status lists the committed spans after the frontier, so a later run finds the hole without a spool.
- The primary names the first hole in each receipt. That needs no polling, and is exact. A source reports it only if none of its own
  earlier segments is unfinished, since backlog travels behind live segments.
- A running source never got another acknowledgement if the restored cluster had an earlier term: it kept the latest commit
  announcement that it had ever seen. Terms have a nonce, so no acknowledgement was false.

Two wrong guesses. The first status after a restart comes from the member's checkpoint, and showed a committed span as missing; the
agent now asks again for up to 5 s while the member has logged more than it knows to be committed. And `hole` as the first cause to be
tried hid full disks, which also leave holes (`BlockerTest.namesFullDisks`); it is now the last.

## Runs that leave no spool

A run that ended normally, or read files or a topic, left no evidence. After a restore its successor declared the lost span empty.
`BoundaryFile` now keeps each stream's acknowledged boundary, and a missing span before it is filled only by input that covers it.

| Question | Options | Choice |
|---|---|---|
| Which table is it? | The names give false holes in a new cluster. The cluster's token can be rotated, and outlives an erased `nodes` directory. | The catalog stores the table's creation time, which a restore preserves. Tables of b29907f have 0. |
| What is stored? | With the boundary alone, files that are sent again leave holes between them, since no file covers the gap before its first row. | Also the latest 10,000 of those gaps, which a later run declares empty again. |
| Which boundary? | The last one sent, or the latest acknowledged out of order, gives a false hole after a kill. | The one before which all segments are acknowledged. |
| When? | A sync per boundary would be 20 per second on the thread that sends. | Every second without a spool, before Kafka's offsets are committed, and before a spool is deleted. |
| Where? | In `spool`, whose mode of 700 would fail the file ingests of other users. | Its own directory, and the user's state directory if that is read-only. |

The first tests also failed in a way that was not expected: a file ingest just after a restart took the member's stale frontier, and got
`CONFLICT`. The stored boundary now makes it ask again.

Not covered: the last second of a killed run without a spool, an agent on another machine, and sources other than `ingest`.

## Tests

| Test | At b29907f |
|---|---|
| `PausedSiteTest.anAgentThatStartsOrRunsDuringAPause...`, `theActiveStreamsOfAnAgentContinue...` | `error: stream '1' is paused; first run ALTER STREAM ...` |
| `PausedSiteTest.inputThatIsRepeatedAfterResume...` | `--resume skipped 3 rows of committed spans`, of which two were never committed |
| `RestoredClusterTest.resumeSendsAgainWhatOnlyTheSpoolCallsCommitted` | `--resume skipped 3 rows`; expected 1 |
| `RestoredClusterTest.aSpanThatTheInputLacksIsNamed...` | `acknowledged 0 rows`, and no word of the span |
| `RestoredClusterTest.theSuccessorOfARunThatEndedNormally...`, `filesThatAreSentAgain...` | Run just before the boundary file existed: `acknowledged 1 rows`, and no word of the span |
| `RestoredClusterTest.runningSourcesAreAcknowledgedAgain...` | No acknowledgement within 60 s |
