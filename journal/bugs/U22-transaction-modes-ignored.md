# U22: A read-only transaction dropped objects, and ROLLBACK succeeded

Status: fixed

Found by reading the drivers' sources, and reproduced by the SELECT tester, both models. `BEGIN READ ONLY; DROP VIEW v; ROLLBACK` succeeded, and the view was gone.

**Cause.** The words after `BEGIN` and `SET TRANSACTION` were ignored, and a `ROLLBACK` after a change gave only a notice.

**Fix.** `TransactionState` keeps the access mode from `BEGIN`, `SET` and the start-up message, and refuses a change with 25006. `ROLLBACK` after a change fails, and so do isolation levels above `READ COMMITTED`.
`ROLLBACK WORK TO SAVEPOINT` and `AND CHAIN` keep the transaction open. A change in a writable transaction still takes effect at once: psycopg opens one for every statement, so refusing it would break the documented use.

**Tests.** `PostgresProtocolTest.readOnlyTransactionRefusesChanges`, `refusesSettingsThatItCannotHonor` and `rollbackReportsThatAChangeStays`.
