# The agent proves continuity

## Problem

`ingest` had to decide what a new run's input covered, and guessed: from the names and modification times of rotated files, from whether
a first row was earlier than that of the last run, and from digests of rows that a clock had rejected. Without a guess it declared the
span before its first row empty. The package grew from 2,217 to 6,576 lines, and its bugs did not become rarer.

Six more were found by reading, and then reproduced on real processes of 8c515bd9. In the first three, rows of seconds 0 to 9 and 20
to 29 reach an agent, and those between do not.

| Id | Trigger | 8c515bd9 | Now |
|---|---|---|---|
| N802 | A topic is recreated between two runs | Exit code 0, no hole | Exit code 1, a hole |
| N803 | A socket agent is down | No hole | A hole |
| N804 | A followed file is replaced, and the command has `--resume` | No hole | A hole |
| N805 | Three late rows in a pipe | The last is in no file or message | It is in the file of bad rows |
| N806 | A new stream's first row arrives in a 6 s outage | Skipped as a bad row | Sent |
| N807 | The state files of a followed file are damaged | Ignored, and an unread span is committed | Exit code 1 |

## Design

1. **Bytes first.** A thread moves a pipe or socket to files before anything is parsed, locked or asked. The parser may then block for
   as long as it needs. That deleted three timeouts, the stored table definition, the queue of rows without a status and the deferred
   read (N520, N276, N652, N806). On Linux one `splice` moves the bytes, so a kill cannot fall between a read and a write.
2. **Each line is parsed once.** Held rows and the position after them are one record of the spool. No verdict has to be repeated, which
   deleted the digests of rejections, the read positions and the lists of overlaps.
3. **One class decides coverage.** `Continuity` returns the time from which an input has every row of a missing span, for holes and
   for the span after the boundary alike. Nothing earlier is sent (N427, N651, N802 to N804). The first line of a new pipe is in the
   gap, so a fragment cannot enter the record (N119).
4. **Held rows stay where they are** until a boundary passes them, and are merged per step, so a crash leaves no state of a
   half-finished comparison. An equal row without `--on-overlap` stops the agent (K6).

| Question | Options | Choice |
|---|---|---|
| How to resume | Parse again from an old offset and drop rows by time; or store rows with their position | The second. The first needs every verdict to be repeatable, which the clock and the catalog prevent. |
| Where a gap ends | At the first new row; or where no missed row can lie | The second. A missed row may be up to `--max-disorder` after the first one read. The rows at both edges therefore go to a file, and raise no alert until the hole is filled. |
| Is the clean end of a pipe a proof? | Yes; no | No. A relay that dies closes its pipe too. `--from boundary` states it instead. |
| How to know that no file was missed | Names and times; `WatchService`; inotify | inotify. `WatchService` delivers from another thread, so no call shows that all events have arrived. |
| How to fill a hole | Stop the agent; or take no lock below its stored boundary | The second, since stopping a socket agent makes another gap. A followed file is no longer read again after a restore: that could accept a row which the lost record lacked. |

## Wrong guesses

- **The first marker ends a gap.** Seed 10 of `AgentFaultTest` lost a row at the marker's own time that was written before it. A marker
  bounds only earlier rows. The gap now ends at the marker after the first block, which assumes that no row is written more than a block early.
- **A first row at the boundary is a proof.** An independent tester, a model, continued a half-lost block with a row at its start time.
  The row must now be before the boundary. The same tester appended to a rotated file between two runs, so a cursor now names that file too.
- **A named file covers its first row to its last.** Two rotated files that share a block, sent by one command each, then lost a row of a
  hole. Files with markers now fill a hole only between them. Without markers, the user must pass both to one command.
- **inotify reports each creation.** It merges equal consecutive events, so two rotations counted as one. Removals are now watched too,
  and a rename from another directory proves nothing.
- **A sync before each step is cheap.** It made every path two to three times slower. The run now cuts only up to the last durable cursor.

## Speed

4 million CSV rows of 6 columns and 50 streams, into one node and a checked sum. The time runs from the first byte to the stable result. Latency is
from writing a row and its marker to its stable event, 60 times per run. Agent and node shared 4 cores and a disk of a machine that other
work had saturated, so only large differences count. The versions alternated, three times each, and all runs are shown.

| Input | Version | Seconds | CPU seconds of `ingest` | Median latency, ms |
|---|---|---|---|---|
| Pipe | 8c515bd9 | 7.0, 5.5, 5.9 | 15.1, 13.4, 15.5 | 62, 46, 50 |
| | New | 6.1, 4.6, 4.3 | 13.1, 11.4, 11.2 | 74, 61, 56 |
| Followed file | 8c515bd9 | 4.5, 4.3, 4.8 | 10.9, 10.4, 11.6 | 64, 48, 54 |
| | New | 5.0, 4.4, 3.9 | 11.5, 10.7, 9.8 | 76, 69, 65 |
| TCP socket | 8c515bd9 | 5.5, 4.7, 4.8 | 12.1, 11.7, 12.7 | 62, 40, 45 |
| | New | 4.6, 4.7, 7.1 | 11.3, 12.2, 11.2 | 55, 58, 80 |

Throughput is unchanged within the noise. Latency rises by about 14 ms, the cursor's sync on that disk. With a sync before each step, an earlier
series took 12.9 to 15.6 s, 12.8 to 13.7 s and 13.4 to 17.5 s, against 3.9 to 8.1 s for 8c515bd9.

## Fault seeds

Of 148 seeds from 1000 to 1199, run before the testers' findings were fixed, 142 accounted for every row.

| Seeds | Failure |
|---|---|
| 1080, 1084 | A new file was written and truncated unseen (N427). The test now truncates only a file that an agent has read. |
| 1112 | A late first row of a new file counted as a repetition, and stopped the agent. The test now passes `--on-overlap continue` with `--max-lag`. |
| 1147 | The timeout, on a saturated machine, after three restarts of the broker. |
| 1003, 1128 | A stopped agent ended without output, at about the time when the shell that had started the test exited. |

With those changes of the test, all 75 seeds from 7000 accounted for every row. So did all 200 from 8000, after the fix of [N861](bugs/N861-resume-skips-an-overlap.md). None was repeated.

Seeds 1003, 1128 and 1147 passed when they were run again, as did 1080, 1084 and 1112. Seed 1147 took 89 s of its 180 on shared cores, so its timeout needs only a slower machine.
The other two were not reproduced. Linux sends SIGHUP to a process group that becomes orphaned with a stopped member, which fits the exit of that shell, but the exit codes were not recorded. The test now prints them.
Only a topic still gets `--on-overlap continue`, and only after its agent has asked for it, since a followed file continues after a contradiction ([N2113](bugs/N2113-file-lacks-committed-rows.md)).

### What the test finds

Random steps rarely form the sequences that the testers used, so a seed can add one incident. The losses N2060 to N2072, and U1, U12, U15 and N427 together, make 14 groups. The test finds 9 of them.

| Agent | Found, with the seeds |
|---|---|
| 322e186d | N2061 (104, 111), N2062 (senders 105, 107), N2064 (106, 113), N2071 (108), N2072 (100, 107, 114). There were 7 incidents then, so these numbers now select others. |
| The current one without that fix | N2060 (6), N2063 (0), N2069 (4), U1 (senders 0; not 2) |
| Not found | N2066 (5). No scenario has N2065, N2067, N2068 or N2070. |

| Code | Seeds | Failures |
|---|---|---|
| 6bebcbb2 | 160 | Four of [N2601](bugs/N2601-empty-input-passes-gap-of-other-stream.md). Two topics timed out with 15 test processes on 4 cores, and were not diagnosed further. |
| After N2688 | 78, of a planned 200 | One of [N2602](bugs/N2602-capture-stays-unparsed.md) |

The two timeouts were seeds 9049 and 9127, in which each restart of the broker took up to 39 s. Between them, 7 of 24 seeds timed out under the same overload, all with a topic. Their logs were not kept.

| Later code | Seeds | Failures |
|---|---|---|
| With the fixes of U2 to N2825 | 120, from 50000, 50100 and 51000 | None |
| With N2827 | 131, from 52000, 52048, 52100 and 52140 | [N2867](bugs/N2867-early-rows-after-a-break.md), and two of [N2868](bugs/N2868-gap-rows-in-two-files.md) |
| With N2868 | 82, from 53000, 53040, 53080, 53200 and 53240 | An agent of seed 53244 ended with SIGHUP. In seed 53206, the TLS sender's 16 MiB took 6 s on overloaded cores, so its queued rows were late or never sent; whether the agent or the sender was slow is not established. |
| With N3042 to N3044 | 30: 53206, 53244, 4 from 54000 and 24 from 54008 | None, so the two earlier failures stay without a diagnosis. |
| With N3220 to N3223 | The 5 even ones from 54032 | None |

No series of 200 has run on the code after N2985. The first runs of the incidents found [N2600](bugs/N2600-intact-partition-contradicts-record.md).

The tests of N2420 to N2422, N2424 to N2429, N2431, N2364 and N2365 fail without their fixes. That of N2423 did so in one of two runs, so its trigger depends on timing. N2430 has no test.

## Where a boundary is decided

| Question | Function | Evidence |
|---|---|---|
| How far has the input been read? | `DisorderFilter.getBoundary` | Markers; the rows of the slowest connection (`RowProgress`); the clock, after a poll (`ReaderFeed.confirmProposal`) or Kafka's high watermarks |
| From when is it complete? | `Continuity.findCoveredFrom` | The proofs of the manual. `PrecedingRows` ends the gap of a start, a takeover and a loss alike. |

They stay two functions, since the first is per partition or input and the second per stream.

## What remains unknowable

- Bytes that their writer truncates away, with the same descriptor, before the agent looks leave no trace ([N427](bugs/N427-unseen-rotation.md)).
- Another program may read from an anonymous pipe up to just before a line feed ([U12](bugs/U12-another-reader-of-a-pipe.md)).
- A sender may drop rows between two connections to a running agent.
