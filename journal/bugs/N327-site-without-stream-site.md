# N327: A site in a row of a stream without one cost its whole segment

Status: fixed

Found by the client tester, a model. `--on-error skip` exited, and the valid rows of the segment were rejected.

**Cause.** The agent compared the site only if the stream had one, while the cluster always does.

**Fix.** `StreamAssigner` makes it a bad row.

**Test.** `RepeatedRejectionTest.aSiteInARowOfAStreamWithoutOneMakesOnlyThatRowBad`.
