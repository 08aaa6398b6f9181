# N125: a `REAL` was rounded by the digits of its widened value

Status: fixed

- **Found by** the client tester, a model.
- **Symptom.** `TRUNCATE(8.7, 1)` of a `REAL` was 8.6, and `ROUND(0.285, 2)` and its cast to `DECIMAL` were 0.28. Scaling an interval had the same fault.
- **Cause.** The engine holds a `REAL` as a double, and took the shortest decimal form of that: 8.699999809.
- **Fix.** The planner converts the operand through its text. The engine is unchanged, so stored plans replay as before.
- **Cost.** One formatting and one parsing per value.
- **Test.** `ExpressionTest.evaluatesExactly`.
