# N5001: an added column hides a reader of a view

Status: fixed

- **Symptom.** After `ADD COLUMN` had made a name in a running query ambiguous, `CREATE OR REPLACE VIEW` succeeded, and the query kept the earlier definition without a message. `DROP VIEW` succeeded too.
- **Cause.** `ViewEditor.listDependencies` binds the stored SQL again, and gave invalid SQL no dependencies.
- **Fix.** It then binds the SQL with the columns that the query was planned with. The replacement is refused, and names the query and the ambiguous column.
- **Test.** `ViewReplacementTest.queryWhoseSqlAnAddedColumnMakesAmbiguousRemainsAReader`.
