# N2080: each filter query retains one label per step of an outage

Status: fixed

- **Found by** the stress tester, a model.
- **Symptom.** With one silent source, a query without a lookback retained 2.8 KB per second on each replica. 400 such queries had 476,906 labels after 120 s.
- **Cause.** A lane forgot an absence as soon as it ended at the start of the lookback, which is the cursor for such a query. Each step then had an absent span with another start. A feed merges only segments with equal labels.
- **Fix.** A lane keeps an absence that reaches the start of its lookback, so the next step continues it and has the same label.
- **Cost.** None.
- **Test.** `LaneDriverTest.labelOfAQueryWithoutLookbackIsConstantDuringAnOutage`.
