# N2115: `publish` exited if its broker's name did not resolve

Status: fixed

- **Found by** the connector tester, a model, with a stopped broker whose name was removed.
- **Cause.** Each retry creates new clients, whose constructors throw a `ConfigException` if no name resolves.
- **Fix.** After the first connection, that error is retried, for the producer, the consumer and the admin client.
- **Test.** `PublishTimeoutTest.aBrokerNameThatDoesNotResolveInAnOutageIsRetried`.
