# N175: The second restart after a rotation failed

Status: fixed

Found by the source tester, a model. Each restart exited with a conflict.

**Cause.** The new file's first span also had rows of the old file, so the new file alone could not repeat it.

**Fix.** `InputOverlaps` stores the end of the overlap in the state file `overlaps.v1`. A repetition skips its sent rows before that time, and fills no hole there.

**Tests.** `AgentRestartTest.aFileThatOverlapsItsPredecessorCanBeRepeated`.
