# N47: Python rounded 19-digit integers

Status: fixed

- **Found by** the client tester, a model, and the restore tester, a model.
- **Symptom.** 5853498713190525697 became 5853498713190525952 in a column with a null, from astropy `Masked`, Arrow and Polars. A masked value in a dict was refused.
- **Cause.** `to_pandas` converts such a column to float64.
- **Fix.** Each is converted with its integers and mask. A float column for an exact or text column is refused from 2^53 on, since pandas rounds in the same way when it builds a frame.
- **Test.** `test_sent_values.py`.
