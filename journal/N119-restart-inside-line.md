# N119: A restart read the rest of a line as a row

Status: open

Found by the client tester, a model. The record had id 600 instead of 1234600.

**Cause.** The start of the line was only in memory.

**Fix.** `ResumablePipeStream` keeps it in a file that is named after the anonymous pipe, and the next run begins with it.

**Costs and limits.** A small write per read that ends within a line.

**Still open.** A named pipe keeps its identity when its producer restarts too, and the fragment would then corrupt the first
line. So named pipes, `--no-spool` and systems other than Linux are not covered. Nor is a kill between a read and that write.

**Tests.** `UnboundedInputTest.theNextReaderOfAPipeGetsTheStartOfAnIncompleteLine`,
`SourceOutageTest.aRestartContinuesWithinALineOfANamedPipe`, which is expected to fail.
