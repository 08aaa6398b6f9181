# N5002: a failed owned query holds every load of a reference table

Status: fixed

- **Symptom.** After a query of a token with the role `query` had failed, no reload deleted the earlier rows of a reference table that it joins. They count towards the catalog's size limit.
- **Cause.** `ReferenceReloader` kept the generations from each reader's checkpoint on, although an owned query holds no input.
- **Fix.** Only the trim limit keeps the generations of an owned query. One that needs deleted rows fails, as it does for trimmed input.
- **Test.** `OwnedQueryTest.failedQueryHoldsNoEarlierRowsOfAReferenceTable`.
