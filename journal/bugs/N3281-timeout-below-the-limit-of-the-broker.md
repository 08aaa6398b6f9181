# N3281: `publish` never committed a result whose doubled timeout exceeded the broker's limit

Status: fixed

- **Found by** the Kafka tester, a model, on real processes: a timeout of 10 s, a limit of 17.5 s, and a result that needs 14 s.
- **Cause.** The fix of [N3124](N3124-large-result-never-commits.md) tried only twice the accepted timeout. With the defaults, it ended at 8 of the broker's 15 minutes.
- **Fix.** Each refusal halves the next increase, down to an eighth. A doubling follows that again, since the broker's limit can change.
- **Limit.** A result must fit into eight ninths of the broker's limit. A smaller increase could equal the random timeout by which a successor is recognized. Each refusal costs one more attempt.
- **Not examined.** From reading, the copy of a hanging transaction has the configured timeout, so it may never commit if the original needed more. Raise `transaction.timeout.ms`.
- **Test.** `TakeoverDetectorTest.theTimeoutApproachesTheLimitOfTheBroker` fails without the fix.
