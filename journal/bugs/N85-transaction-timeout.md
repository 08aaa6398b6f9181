# N85: `publish` exited after a transaction timeout

Status: fixed

Found by a model that checked the code against public bug reports and library sources. A publisher that was paused for 72 s failed
with "an old epoch".

**Cause.** A timeout raises the epoch, as a second publisher does.

**Fix.** It retries if its transaction is older than the timeout and Kafka still shows it as aborted. Retrying on the exception
alone would let it fence its successor.

**Tests.** `PublishTimeoutTest.anExpiredTransactionIsRepeated`, `PublishTimeoutTest.aPublisherThatWasReplacedMeanwhileExits`.
