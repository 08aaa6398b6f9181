# N2421: A reset within an indented object left no gap

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. 6,132 of 8,240 rows were missing.

**Cause.** The unclosed object made bad rows of all later lines of its connection, including the report of the loss.

**Fix.** Those lines are searched for the report.

**Costs.** None.

**Tests.** `ListenCommandTest.aResetConnectionLeavesAGap`.
