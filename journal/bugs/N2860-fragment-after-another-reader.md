# N2860: The rest of a line that another program had begun counted as a row

Status: fixed

A lead of the tester of the agent's fixes, a model, from reading. The test reproduces it. The value 71 became 1 in the file of the gap.

**Cause.** After the loss of [U12](U12-another-reader-of-a-pipe.md), the pipe can begin at any byte.

**Fix.** The report of the loss ends with a prefix for the next line, which makes it a bad row. The prefix is in the spool, so it also holds if the loss stops the agent.

**Costs.** A whole first line is a bad row too. With `--on-error fail`, the agent stops once more.

**Tests.** `AgentHandoverTest.theRestOfALineThatAnotherProgramHasBegunIsABadRow` and `UnboundedInputTest.aPipeMayEndAfterALoss`.
