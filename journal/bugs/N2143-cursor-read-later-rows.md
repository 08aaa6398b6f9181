# N2143: A cursor returned rows that were sent after its first row

Status: fixed

Found by the SELECT tester, a model. The second input of a `UNION ALL` had a row that was sent 2 s later.

**Cause.** The progress of a table was fetched at its first use.

**Fix.** It is requested for every table and record when the statement is admitted.

**Cost.** One request to each partition of a table, also to those whose streams the statement excludes. It does not wait for those.

**Tests.** `SelectProcessTest.cursorReadsEveryTableAsOfItsStart`.
