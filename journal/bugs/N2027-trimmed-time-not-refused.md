# N2027: A trimmed time above SESSION or THROTTLE gave no row and no error

Status: fixed

Found by the SELECT tester, a model. `WHERE window_end BETWEEN` two trimmed times succeeded with 0 rows.

**Cause.** The unbounded lookback removed the lower bound before it was compared with the trim limit.

**Fix.** `InputSpans.deriveNamedSpans` keeps the bound. A bound on `window_start` or `ts` above `SESSION` counts too.

**Tests.** `OneShotCompletenessTest.namedTimeThatIsTrimmedIsRefused`.
