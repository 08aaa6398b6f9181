# N2681: A read from the pipe of a running agent changed a row

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. The id 71100 became 1100. It came with the fix of [U12](U12-another-reader-of-a-pipe.md).

**Cause.** The agent looked for its line feed only at its start, and later overwrote the copy with whatever byte came first.

**Fix.** Each look checks it, and reports a loss if it is gone.

**Costs.** None. A program that reads in the microseconds between a look and its `splice` can still cut a line, as with any two readers of a pipe.

**Tests.** `ByteSpoolTest.aLineFeedThatAnotherProgramReadsIsMissed`.
