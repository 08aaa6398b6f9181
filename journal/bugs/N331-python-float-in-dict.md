# N331: a rounded float in a dict was committed as an integer

Status: fixed

The clients tester, a model, found it. The `to_dict("records")` of a DataFrame with the id 4611686018427387905 and a NULL committed another id.

**Cause.** The check of [N47](N47-python-large-integers.md) covered only float dtypes. Dicts give the dtype `object`, and a categorical column was missed too.

**Fix.** Each value of such a column is checked.

**Test.** `test_integer_that_pandas_has_rounded_is_refused`.
