# N2111: `sync()` did not return while other threads sent

Status: fixed

- **Found by** the client tester, a model: it took 22 s, until the senders stopped.
- **Cause.** It waited until no write at all was pending.
- **Fix.** It waits for the earlier writes.
- **Test.** `SourceQuotaTest.syncDoesNotWaitForALaterWrite`.
