# N34: `--resume` left the end of a hole

Status: fixed

Found by the restore and access tester, a model. The span after the last missing row stayed open.

**Cause.** The final boundary ignored skipped rows.

**Fix.** It follows all rows that were read.

**Tests.** `RestoredClusterTest.resumeFillsTheEndOfAHoleThatARunWithAnotherSpoolHasLeft`.
