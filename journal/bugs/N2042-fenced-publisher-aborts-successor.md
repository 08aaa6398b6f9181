# N2042: A fenced `publish` aborted the transaction of its successor

Status: fixed

- **Found by** the connector tester, a model: 25,000 of 150,000 rows were never published, with exit code 0.
- **Cause.** At its start, `publish` took any open transaction of its producer id for a hanging one.
- **Fix.** A transaction hangs only if the coordinator has no transaction in progress and has a later epoch. That is checked before the state is read, so the state reflects the outcome. Any other open transaction proves a takeover, and `publish` exits.
- **Test.** `PublishTimeoutTest.aPublisherThatIsReplacedWhileItLoadsItsStateAbortsNothing`.
