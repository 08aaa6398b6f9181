# N108: a padded date pattern was an internal error

Status: fixed

- **Found by** the SQL tester, a model.
- **Symptom.** `DATE_FORMAT(ts, 'ppHmm')` gave status 500.
- **Cause.** The JDK throws `ClassCastException` for a padded number that another number follows.
- **Fix.** It is refused as any other pattern that the JDK cannot compile, with its position.
- **Test.** `ExpressionTest.refusesBadPattern`.
