# N93: Dropped and replaced queries tripped the alert rules

Status: fixed

- **Found by** the operator tester, a model: `australis_fragment_failed` was 1 after `DROP QUERY`.
- **Cause.** A replica that has stopped as intended has a reason and the state `stalled`, as a failed one does.
- **Fix.** `/metrics` omits the replicas of dropped versions, and those that have reached their replacement.
- **Test.** `HttpApiTest.reportsStatusAndMetrics`.
