# N380: A drop made the record of a failed query look complete

Status: fixed

- **Found by** the readers tester, a model: `publish` exited with 0 and only the rows before the failure.
- **Cause.** The drop deleted the failure entries, and the replicas then announced the same reason as for a running query.
- **Fix.** The drain, and then `RecordEndEntry`, keep that the record ends at a failure. Every subscription ends with "the record ends at the failure of query NAME, after which it was dropped",
  so `publish` exits with 1. Alerts are withdrawn as after any drop. The status has it as `record_failure`, for [exports](N381-export-after-failure.md).
- **Not a bug.** The same testers saw a dropped record grow. A replaced version or a continuation then fills its span up to input that was sent before the drop's fence. Its successor may have
  delivered stable rows after that span, so stopping at once would leave a permanent gap. No subscription ends before that.
- **Tests.** `FailedRecordEndTest`, `KafkaPublisherTest`.
