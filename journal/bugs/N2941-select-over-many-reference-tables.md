# N2941: one SELECT over many reference tables exhausts the heap

Status: fixed

- **Found by** the tester of the clients, a model, by reading. The fixer reproduced it on a real process.
- **Symptom.** A join with 24 tables of 400,000 rows ended a node of 256 MiB.
- **Cause.** The decoded tables and their indexes were counted only while the client was idle.
- **Fix.** Each table is counted as it is decoded, and the indexes before they are built. They get a quarter of the heap, as those of the continuous queries do.
- **Failed attempt.** All statements first shared that quarter. Idle cursors then made a new statement fail, in one of three runs of `SelectProcessTest`. The slots and the heap budget bound the sum instead, and a statement frees its memory before its slot.
- **Cost.** A statement beyond a quarter fails with `limit_exceeded`, or with `unavailable` if the heap budget lacks the memory.
- **Test.** `SelectProcessTest.manyReferenceTablesFailTheSelectInsteadOfTheNode`.
