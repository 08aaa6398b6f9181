# N130: reloading a reference table in another order was a conflict

Status: fixed

- **Found by** the client tester, a model.
- **Symptom.** The ids 1, 2 and then 2, 1 got status 409 over HTTP.
- **Cause.** The loader compared encoded bytes, and only `ingest` sorted its rows.
- **Fix.** The loader compares sorted rows.
- **Test.** `test_sent_values.py`.
