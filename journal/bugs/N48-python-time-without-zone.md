# N48: a time without a zone got the offset of an earlier row

Status: fixed

- **Found by** the client tester, a model.
- **Symptom.** With pandas 2, `12:00` after a row in `+10:00` was committed as 02:00 UTC.
- **Cause.** `pd.to_datetime(utc=True, format="ISO8601")` keeps the last offset.
- **Fix.** Texts with and without a zone are parsed in separate calls.
- **Test.** `test_sent_values.py`. It failed before with pandas 2.3; pandas 3 lacks the defect.
