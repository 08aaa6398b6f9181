# N78: `nodes drain` never ended for an empty record or a failed query

Status: fixed

- **Found by** the operator tester, a model.
- **Cause.** An empty fragment was evicted only with a status from the old node, which was down. The replica that was added to a failed query failed too, and was abandoned.
- **Fix.** A draining node need not answer if the version's span is empty, its input is retained from its start, or a peer's frontier is final. A new replica
  that has failed is abandoned only while another one runs, and a stopped replica reports how far its output is durable.
- **Tests.** `StoppedRecordTest.drainOfANodeThatIsDownEndsForAnEmptyRecord` and `drainMovesTheRecordOfAFailedQuery`.
