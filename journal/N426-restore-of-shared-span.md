# N426: After a restore, one of two rotated files closed the hole of their shared block

Status: fixed

Found by the operator tester, a model. Sending the two files one at a time gave 180 of 200 rows.

**Cause.** A file covered everything from its first row to its last.

**Fix.** A run that merges its input with recovered rows stores that span (`SharedSpans`). Input that has only one of the two parts leaves the hole open there, and says so.

**Cost.** That block needs both files in one command, as overlapping files do elsewhere. Filling it from one file would need a permanent copy of each rotation's rows.

**Test.** `RestoredClusterTest.theBlockOfARotationIsFilledOnlyByBothFiles`.
