# N703: A `THROTTLE` query that failed behind the trim limit could be replaced only with a gap

Status: fixed

- **Found by** the tester of the fixes, a model: readers got 12 of 20 rows. It was a regression of the refusal of [N560](N560-replacement-over-expired-input.md).
- **Cause.** The refusal demanded a `start`, but only a statement without one could read the [expired input that the failed version held](N225-replacement-loses-held-input.md).
- **Fix.** A `start` may use that input too, and the refusal names the earliest one that does.
- **Test.** `LateStatementTest.startThatARefusalNamesContinuesAFailedBacklogWithoutAGap`.
