# N2820: the portal of a finished SELECT keeps its reference tables

Status: fixed. 322e186d has it too.

- **Found by** the tester of the clients, a model, on real processes.
- **Symptom.** 39 idle psycopg connections, each after one `SELECT` of a reference table of 4 MB, ended a node of 256 MiB.
- **Cause.** The cursor's cancellation listener referred to the execution, and so to its input. A portal keeps its cursor until the transaction ends.
- **Fix.** The listener drops the execution when that ends.
- **Cost.** None.
- **Test.** `SelectProcessTest.finishedPortalsKeepNoReferenceTable`.
