# N2110: A full disk ended a subscription instead of causing a failover

Status: fixed

- **Found by** the storage tester and the client tester, both models: Python raised `internal` after 30,000 of 300,000 rows.
- **Cause.** The serving node passed on the failure of its own spool as `internal`, which no client retries.
- **Fix.** An event stream reports it as `unavailable`.
- **Test.** `EventStreamFailureTest.failureOfTheSpoolIsUnavailable`.
