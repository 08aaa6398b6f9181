# N622: The Python client guessed the order of day and month in `start` and `until`

Status: fixed

A model suspected it from the code, and the test reproduced it. `01/02/2027` was read as 2 January, also as a writer's boundary.

**Cause.** `pd.Timestamp` accepts any spelling. The times of rows already had to be ISO 8601.

**Fix.** A date that does not begin with its year is refused.

**Test.** `test_ambiguous_boundary_is_refused`.
