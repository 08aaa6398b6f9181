# N480: a comma before a RIGHT or FULL JOIN lost the unmatched right rows

Status: fixed

- **Found by** the SQL tester, a model. `FROM r, a RIGHT JOIN b ON ... WHERE r.cell = b.cell` omitted each row of `b` without a partner in `a`.
- **Cause.** The parser builds a left-deep tree, so the binder read it as `(r, a) RIGHT JOIN b`. In the standard, `JOIN` has the higher precedence.
- **Fix.** `JoinBinder.liftComma` regroups such a join. Its `ON` can no longer name a table before the comma. Inner and left joins give the same rows in
  either grouping, and keep their plans.
- **Test.** `comma_before_right_join` and `comma_before_inner_and_full_join` in `QueryResultTest`, against DuckDB.
