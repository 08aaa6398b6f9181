# N277: `publish --changes` failed for good after a long outage

Status: fixed

Found by the client tester, a model. After about 70,000 tentative rows, `publish` exited with Kafka's error for a too large record, also at each restart.

**Cause.** A snapshot of the open alerts was one record of at most 16 MiB, and each run begins with a snapshot.

**Fix.** `StateTopic` cuts each entry into parts of 512 KiB with their own keys, in one transaction.

**Test.** `PublishTimeoutTest.aStateBeyondTheSizeLimitOfARecordIsStoredAndRestored`.
