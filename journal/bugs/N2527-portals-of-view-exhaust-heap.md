# N2527: finished portals keep their bound statement

Status: fixed

- **Found by** the tester of the clients, a model, on real processes.
- **Symptom.** 37 idle psycopg connections, each after one `SELECT` of a view of 60 branches over 900 columns, ended a node of 256 MiB.
- **Cause.** A portal kept its statement, with views and `*` expanded, until the end of the transaction. It reserved memory only by the length of the text.
- **Fix.** The binder's count of terms gives the size. A portal reserves it until it runs, and then drops the statement. The running `SELECT` reserves it from the heap budget, also over HTTP. The rows of a listing are counted too.
- **Test.** `SelectProcessTest.finishedPortalsOfALargeViewKeepNoPlan`.
