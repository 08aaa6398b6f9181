# N2144: Two documented forms were refused

Status: fixed

Found by the SELECT tester, a model. They were `SELECT CURRENT_TIMESTAMP`, and an `INT` column `NOT IN` a subquery of 900 `BIGINT`s.

**Cause.** A bare name in a select list was always resolved as a column. Items of another type than the tested value became one equality each.

**Fix.** A name that is no column is bound as an expression. The value and the items of a subquery are converted to their common type, and so form one set.

**Tests.** `OneShotQueryTest.currentTimeIsASelectItem` and `subqueryOfInHasThousandsOfValuesOfAnotherNumericType`.
