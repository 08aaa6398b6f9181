# N1000: A repeated preamble hid the truncation of a followed file

Status: fixed

Found by a tester, a model, with real processes. A file had a title and a header. While the agent was stopped, rows were written, `copytruncate` ran, and the writer repeated
both lines. The record lacked those rows, and had no hole.

**Cause.** `OpenFile` assumed that the first two lines, or 4,096 bytes, identify a file, both in `verifyStart` and in the fingerprint of offset 0.

**Fix.** Only seen bytes that include a valid row identify the content. At a possible truncation, `OpenFile` records how many bytes it had seen. Before the reader takes
another byte, `RowProbe` parses that prefix with the input's own rules. Without a row, the input ends, and the next one follows a gap. The clock's boundary waits for that result.
The fingerprint of offset 0 has the size, the time and a checksum, so a write while no agent ran gets the same check. So does `--from`, when it is carried over to the run after a renamed file.

| Option | Verdict |
|---|---|
| Count more lines, or skip comments | Another guess. A title needs no prefix, and an ECSV preamble can exceed the sample. |
| Parse in the watcher | It starts before the table is known. It now decides only that fewer than two unread lines are a break, which errs towards a gap. |
| Only the size and the time at offset 0 | An append would be a gap although the agent had seen rows. |
| Check a stored position after a marker or a bad row too | Not done. Every restart on a quiet file that gets only markers would leave a gap. That case remains under [N427](N427-unseen-rotation.md). |

**Costs.** A file that has only a preamble or markers now gets the gaps without a loss that an empty file gets. The classes that follow a file moved to `connectors.follow`.

**Tests.** `FollowedPreambleTest`, with a comment, titles, a long ECSV preamble, a line of units and a marker. The tester's script with real processes was not run again.
