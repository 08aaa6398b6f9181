# N2946: the diagnosis of each query passes over the fragments of all queries

Status: fixed

- **Found by** the history tester, a model: with 3,000 idle queries, a `status` stalled the event loop for 561 ms in `BlockerDiagnosis.listBlockers`.
- **Cause.** From reading, `diagnoseSuspendedOutput` filtered the whole list for each missing input.
- **Fix.** The fragments are grouped by query once. The tester's run was not repeated.
- **Remaining.** `QueryFailures.read` passes over all recorded failures for each query, which is quadratic only with thousands of failed queries.
- **Test.** `BlockerDiagnosisTest.diagnosesOfManyQueriesPassOverTheFragmentsOnce`.
