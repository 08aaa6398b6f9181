# N193: the state of expanded rows failed a query in a backlog

Status: fixed

Found by the size tester, a model. A top-N of `HOP`, or a window after a join, exceeded its quota when 10 minutes of input arrived at once.

**Cause.** A step is repeatable only if the plan says that it can overflow. `OutputExpansion` ignored any expansion below an aggregate or top-N, although all its windows are open until the step ends.

**Fix.** Above an expansion, a step that is longer than one pane is repeatable.

**Cost.** Such steps fork the state first.

**Test.** `StepSizeTest.windowCopiesOfABacklogMayExceedTheQuota`.
