# N32: Agents corrupted the file of abandoned rows

Status: fixed

Found by the connectors tester, a model. Four agents lost up to 441 of 80,000 rows.

**Cause.** They appended 8 KiB at a time without a lock.

**Fix.** `LineFiles` appends under a file lock.

**Tests.** `SourceOutageTest.anAgentWaitsForAnotherWriterOfTheAbandonedRows`.
