# N127: Python sent NaN of a nullable dtype as NaN

Status: fixed

- **Found by** the client tester, a model.
- **Symptom.** 0/0 in a `Float64` or Arrow column passed `snr > 10`, although NaN is documented as NULL.
- **Cause.** `isna` of these dtypes reads only the mask.
- **Fix.** Nulls are taken from the converted NumPy array.
- **Test.** `test_sent_values.py`.
