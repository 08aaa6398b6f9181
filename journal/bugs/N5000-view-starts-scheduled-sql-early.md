# N5000: a replaced view starts a reader's scheduled SQL early

Status: fixed

- **Symptom.** After `CREATE OR REPLACE QUERY q WITH (boundary = 'T')` with a future `T`, the replacement of a view that `q` reads gave stable rows of the new SQL before `T`. So did the replacement of one view after that of another had been scheduled.
- **Cause.** `ViewReplacer` replaces a reader by the SQL of its latest version, and a replacement cancels a scheduled version.
- **Fix.** The boundary of a reader's latest version is a lower bound of the view's boundary, unless the script has a statement for that reader.
- **Test.** `ViewReplacementTest.viewDoesNotStartTheScheduledSqlOfAReaderEarly` and `viewDoesNotStartTheScheduledSqlOfAnotherViewEarly`.
