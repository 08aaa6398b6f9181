# N722: A refusal named a start that left a gap

Status: fixed

- **Found by** the last history tester, a model. A replacement of a failed query gave too early a `start`. The start that the error named left 12 of 20 rows, although an earlier one gave all.
- **Cause.** The error came from `InputTimes.resolveStart`, which knows the trim limit but not the input that a failed version holds.
- **Fix.** `QueryReplacer` checks the start against the limit that it applies, and the error names that limit.
- **Test.** `LateStatementTest.startThatARefusalNamesContinuesAFailedBacklogWithoutAGap`.
