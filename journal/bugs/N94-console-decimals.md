# N94: the console rounded wide decimals

Status: fixed

- **Found by** the console tester, a model.
- **Symptom.** 99999999999999.9999 was shown as 100000000000000.
- **Cause.** `JSON.parse` converts to doubles. The source text was kept only for large integers, and only in some browsers.
- **Fix.** Every number of an event is parsed as text.
- **Test.** `display.test.js`.
