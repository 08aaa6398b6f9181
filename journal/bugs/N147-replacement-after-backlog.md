# N147: Replacing a query that failed in a backlog left a gap

Status: fixed

- **Found by** the record tester, a model: readers got 71 of 6,000 rows after a backlog that was longer than the table's retention.
- **Cause.** The table's trim limit rose past the query, although its checkpoint held the input. The replacement took the limit for the start of the retained input, and moved its boundary there.
- **Fix.** The replacement of a failed query asks the partitions that it reads what they retain. If the new SQL needs expired input that the old version did not hold, such as that of
  other streams or the start of a window before its checkpoint, the statement is refused unless it gives a `start`.
- **Failed attempt.** Keeping the limit behind the consumers. It delayed all trimming, so that `RetentionTest` failed, and a partition that the query does not read still raised it.
- **Test.** `LateStatementTest`.
