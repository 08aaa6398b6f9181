# N337: a float32 in a dict was committed as another integer

Status: fixed

The readers tester, a model, found it. `np.float32(2**30)` became 1073741800 in a `BIGINT` column.

**Cause.** The Python client sent the shortest text that identifies the float32.

**Fix.** For an integer or `DECIMAL` column, it sends every digit of an integral NumPy float.

**Test.** `test_float32_in_a_mapping_keeps_its_integer_value`.
