# N2120: A followed file's position applied to a new table of the same name

Status: fixed

Found by the connectors tester, a model, on real processes. The new table got none of the earlier rows.

**Cause.** Spools were found by the name of the table alone.

**Fix.** A spool has the table's creation time in `table.v1.json`. That of a followed file is ignored, with a message, if the time differs; or, for earlier releases, if it is older than the table and not registered for it. The spool of a pipe or socket is still sent, since its rows exist nowhere else.

**Costs.** One more file per run.

**Tests.** `RotationTest.aNewTableOfTheSameNameReadsTheFileFromItsStart`.
