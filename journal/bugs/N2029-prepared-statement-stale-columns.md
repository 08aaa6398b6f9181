# N2029: A JDBC prepared statement decoded new rows with old columns

Status: fixed

Found by reading the drivers' sources, and reproduced by the SELECT tester, both models. 7.0 became 4.6E18, and `ra` and `decl` were swapped.

**Cause.** The driver describes only the first portal of a statement. The session remembered a description only after Describe Statement, compared no names, and answered with an SQLSTATE that the driver does not retry.

**Fix.** `PreparedStatement` keeps the first description of either kind. An Execute of a portal that the client has not described compares names and types with it, and fails with 0A000 and the routine
`RevalidateCachedQuery`. A check at Bind would also have failed psycopg, which describes each portal and so decodes rightly.

**Tests.** `PostgresProtocolTest.preparedStatementFollowsChangedColumns` and `preparedStatementFollowsTheTypeOfANumericParameter`.
