# N222: the console froze while it read an earlier burst of rows

Status: fixed

- **Found by** the plan tester, a model.
- **Symptom.** With 2 million rows five minutes earlier, three of six tabs showed no new row for 35 s. No release had it.
- **Cause.** The fix of K16 found older rows by restarting the subscription 16 times as far back.
- **Fix.** The subscription stays live. Other requests read the record backward, and divide a span that has over 5,000 rows.
- **Test.** `display.test.js`: live rows do not wait for the history.
