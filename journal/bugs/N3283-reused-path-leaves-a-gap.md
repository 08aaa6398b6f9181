# N3283: Older rows of another stream at a followed path fall into a gap

Status: fixed for a stream that has had no input, and open for others. It is a cost of the fix of N3221.

- **Found by** a tester of the agent's fixes, a model, on real processes.
- **Symptom.** A followed file had stream 1 up to second 100. While no agent ran, a file with stream 2 from second 0 replaced it. The agent reported a gap up to second 99, and kept those rows in a file.
- **Cause.** After a break, a row before the former file's boundary may be late, so it proves nothing about the rows before it, whatever its stream.
- **Fix.** Either the first row is late, and the unread rows are after the former boundary, or it bounds them itself. So a stream without earlier input gets two gaps: up to twice `--max-disorder` after the earliest row, and from the former boundary to the first later row.
  The span between them is sent, as far as the former files had read it without a gap. The cursor stores that time as `precedingStart`.
- **Rejected.** Taking the row as a proof loses the unread rows of a truncated file silently. A lost span for the whole input would open a gap in a rewritten file that repeats the record, and fill the holes of the former file's streams.
- **Costs.** Two holes to fill instead of one. A file whose first compared row is more than `--max-disorder` after its earliest one ([N3620](N3620-false-gap-after-a-compared-rewrite.md)) leaves a gap at the former boundary if its agent is restarted after extending a stream, but before passing that boundary.
- **Remains.** A stream with earlier input may have had another producer in that span, so a late row cannot stand for it. A restart within the first gap makes a stream such a one. `--from` declares the start.
- **Tests.** `RotationTest.olderRowsOfANewStreamAreSentAfterATruncation` and `ContinuityTest`. `RotationTest.olderRowsOfAUsedStreamAreSentAfterATruncation` is expected to fail.
