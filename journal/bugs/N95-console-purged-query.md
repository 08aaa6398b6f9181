# N95: the console showed a purged query's rows

Status: fixed

- **Found by** the console tester, a model.
- **Symptom.** They stayed under the name of its successor, as `stable`.
- **Cause.** The page never subscribed again after the end of a record.
- **Fix.** It compares `first_id` before each connection, and every 2 s after the end.
- **Test.** `display.test.js`.
