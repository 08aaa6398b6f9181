# N50: a state file forgot the first run's start

Status: fixed

The clients tester, a model, found it. A run that stopped before its first event was followed by one that triggered 20 earlier alerts.

**Cause.** The first snapshot needs the description of the query, and was written at the first span.

**Fix.** The start is stored when the file is created. It is deleted again if that run fails because the query or the span does not exist.

**Test.** `AlertStoreTest.startOfTheFirstRunIsStoredBeforeAnyEvent`.
