# N3100: `ORDER BY time DESC` over an interval join had other rows than `ASC`

Status: fixed

- **Found by** the tester of the core, a model, in a random comparison. 322e186d has it too.
- **Symptom.** With tables that were complete up to 100 s and 110 s, the descending result had a pair that ends at 102 s, but not a later one. `LIMIT 1` so gave a wrong newest row.
- **Cause.** The search backward plans each range of the sort key by itself. An older range has all it needs of the slower table, so it read the other one beyond the statement's end.
- **Fix.** Each range ends where the whole statement does.
- **Cost.** None.
- **Test.** `OneShotCompletenessTest.descendingOrderHasTheSameRowsIfATableLags`.
