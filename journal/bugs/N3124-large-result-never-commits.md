# N3124: `publish` never committed a result that took longer than the transaction timeout

Status: fixed

- **Found by** the clients tester, a model, on real processes: a window of 48 MiB, and a quota of 500 KB/s. The topic filled with aborted records.
- **Cause.** The stored position is a result time, so the records of one event share a transaction. Each retry had the same timeout.
- **Fix.** A transaction that fails after its timeout doubles that for the rest of the run, and `publish` says so. If the broker refuses the new timeout, the former one applies; see [N3281](N3281-timeout-below-the-limit-of-the-broker.md).
- **Rejected.** A row offset within the event. It needs a new version of the state, and does not serve `--changes`, whose tentative events differ between runs.
- **Limit.** A result must fit into eight ninths of the broker's `transaction.max.timeout.ms`, by default 15 minutes, and the producer's buffer into `delivery.timeout.ms`. Otherwise `publish` keeps retrying, and names the cause.
- **Costs.** After a kill without a restart, an open transaction can delay consumers for longer.
- **Tests.** `PublishTimeoutTest.aTransactionThatNeedsLongerThanItsTimeoutIsCommitted` and `.aRefusedTimeoutIsLoweredAgain`.
