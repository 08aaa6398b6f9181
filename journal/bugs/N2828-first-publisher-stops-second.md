# N2828: After an outage of Kafka, the first publisher stopped the second

Status: fixed

- **Found by** the client tester, a model. The first was paused while it retried, and a second took over. When the first continued, the second exited. The topic was exact.
- **Cause.** Each retry called `initTransactions`, which fences whichever producer has the id.
- **Fix.** Each run has a random transaction timeout, which the coordinator reports. A retry fails if that is neither its own nor a predecessor's.
- **Rejected.** Epochs also rise with a timeout and with an attempt whose answer is lost. An id in the state misses a successor that has not committed yet.
- **Cost.** The timeout is up to a tenth below the configured one.
- **Remains.** With the default of 60 s, a successor draws a known timeout about once in 3,000 starts. It can also start between the check and `initTransactions`. The successor then exits, as before.
- **Test.** `PublishTimeoutTest.aPublisherThatIsReplacedInAnOutageDoesNotFenceItsSuccessor`.
