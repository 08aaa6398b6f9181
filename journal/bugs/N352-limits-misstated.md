# N352: a file with 100 title lines is refused, and a long join bound is reported as absent

Status: fixed

**Found** by a developer, a model, while [testing the limits](../limits-tested.md).

**Cause.** `HeaderReader` counted the header among the 100 lines that may precede it. The planner ignores a join bound of over 3,660 days,
and then said only that the join has no time bound.

**Fix.** The reader takes one more line. The planner's message states the limit.

**Tests.** `InputReaderTest.atMost100TitleLinesPrecedeTheHeader`, and the case `join bound` of `StatementLimitTest`.
