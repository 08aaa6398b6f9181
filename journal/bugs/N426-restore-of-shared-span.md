# N426: After a restore, one of two rotated files closed the hole of their shared block

Status: fixed

Found by the operator tester, a model. Sending the two files one at a time gave 180 of 200 rows.

**Cause.** A file covered everything from its first row to its last.

**Fix.** A run that merges its input with recovered rows stores that span (`SharedSpans`). A file that has only one part of it leaves the hole open there, and stores its rows of the span
next to the boundaries. The run that has the last part sends them all and deletes them. Streams that only another part has are sent for that span alone.

**Failed attempt.** The first fix needed both files in one command, although files may be sent again in any order.

**Cost.** The rows of one block are on disk between the two commands.

**Test.** `RestoredClusterTest.theBlockOfARotationIsFilledByBothFilesInAnyOrder`.
