# N2982: A publisher waited for its own hanging transaction after an aborted copy

Status: fixed

- **Found by** a tester of the fix of [N424](N424-hanging-kafka-transaction.md), a model, with a proxy that drops markers. Consumers read 1 of 3 rows after 200 s.
- **Cause.** The abort marker of a copy was lost in the state topic. The publisher read the copy's output to learn its outcome, but the original still hung before it.
- **Fix.** A copy's id is not used again while it hangs, so its coordinator reports the abort.
- **Not done.** The same test for the publisher's own id, which would narrow N2364. Before Kafka 4.0, the epoch does not tell the aborted transaction from a committed one before it.
- **Test.** `PublishTimeoutTest.anAbortedCopyWhoseMarkerIsLostDoesNotWaitForItsOriginal`.
