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

Not solved: a run that ends normally leaves no spool, so after a restore its successor continues the stream and declares the lost span
empty. A boundary file that outlives runs would report false holes after a table is dropped and created again, as tables have no identity.

## Tests

| Test | At b29907f |
|---|---|
| `PausedSiteTest.anAgentThatStartsOrRunsDuringAPause...`, `theActiveStreamsOfAnAgentContinue...` | `error: stream '1' is paused; first run ALTER STREAM ...` |
| `PausedSiteTest.inputThatIsRepeatedAfterResume...` | `--resume skipped 3 rows of committed spans`, of which two were never committed |
| `RestoredClusterTest.resumeSendsAgainWhatOnlyTheSpoolCallsCommitted` | `--resume skipped 3 rows`; expected 1 |
| `RestoredClusterTest.aSpanThatTheInputLacksIsNamed...` | `acknowledged 0 rows`, and no word of the span |
| `RestoredClusterTest.runningSourcesAreAcknowledgedAgain...` | No acknowledgement within 60 s |
