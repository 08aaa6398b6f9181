# N122: `publish` forgot its first `--from`

Status: fixed

Found by the client tester, a model. 10 rows were never published.

**Cause.** The first state was stored with a record, or after 10 s.

**Fix.** It is committed before the subscription. With `--changes` it is only the start time until the first event.

**Tests.** `PublishTimeoutTest.theFirstStartTimeIsStoredAtOnceAndADropEndsTheOutput`.
