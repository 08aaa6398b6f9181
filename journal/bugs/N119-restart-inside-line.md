# N119: A restart read the rest of a line as a row

Status: fixed

Found by the client tester, a model. The record had id 600 instead of 1234600.

**Cause.** The start of the line was only in memory.

**Fix.** On Linux, `PipeLineStream` examines a pipe with `tee(2)` and consumes only whole lines. An incomplete line stays in the
pipe, so it lives exactly as long as its producer's output. That covers named pipes, `--no-spool` and a kill at any time.

**Failed attempt.** The first fix kept the start of the line in a file. A named pipe keeps its identity when its producer restarts,
so the fragment could corrupt the first line, and a kill could fall between the read and the write.

**Costs.** Each byte is copied twice. While a line is incomplete, the pipe is polled, at most 5 ms apart. A pipe that one line fills
is enlarged. A line beyond 256 KiB, or beyond the kernel's limit for pipes, is consumed in parts.

**Still open, and no fix is possible with a consuming read.** Other systems have no call that examines a pipe without consuming it. Take two runs in which the agent is killed just after
a read has returned, before it can store anything. In the first, that read took a whole line, and the producer then writes the line `600,...`. In the second, it took `1234`, and the producer then
writes `600,...`. Both reads can have the same length. The next agent finds the same files and the same bytes, and must send the row in the first run only. Reading single bytes does not help: the last one was a line
feed or a digit. Rejecting each first line after a kill would lose a valid row in the usual case.

**Tests.** `PipeLineStreamTest`, `SourceOutageTest.aRestartContinuesWithinALineOfANamedPipe`, and expected to fail,
`PipeLineStreamTest.anIncompleteLineStaysInThePipeOutsideLinux`.

**Closed** by [the redesign](../agent-continuity.md). Outside Linux each restart leaves a gap, which includes the first row. `GapTest.theFirstRowsOfANewPipeAreNotSent`.
