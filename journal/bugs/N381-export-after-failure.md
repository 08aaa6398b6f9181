# N381: An export of a span after a query's failure was empty and successful

Status: fixed

- **Found by** a tester, a model, as a lead.
- **Symptom.** `export --from` at or after the frontier of a failed query gave no rows and exited with 0. So did `read_dataframe`. An incremental export never noticed the failure.
- **Cause.** The default end is the stable frontier, and an empty span needs no subscription, which would have given the reason.
- **Fix.** The status names the failure of the version at the frontier. Such a span is an error. A span that begins earlier is still exported, since that is how the rows of a failed query are saved, and the
  reader names the failure.
- **Tests.** `MemoryQuotaTest.queriesCompleteOrFailAloneAndTheNodeSurvives`, `test_record_that_ends_at_a_failure_reports_it`.
