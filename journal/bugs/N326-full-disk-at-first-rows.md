# N326: A full disk discarded the first rows of a pipe

Status: fixed

Found by the operator tester, a model. The agent exited, and the record had 10 of 110 rows.

**Cause.** The spool waits for free space, but an error in writing its stream list or input state was fatal, and these writes follow the first read.

**Fix.** With a spool, these writes are repeated until they succeed, as are those of rejected and abandoned rows. An error of `--rejects` stays fatal, but the rows that were
read ahead are spooled first.

**Test.** `AgentHandoverTest.theFirstRowsWaitUntilTheSpoolIsWritable`.
