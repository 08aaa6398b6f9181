# N124: `publish` failed after `DROP QUERY`

Status: fixed

Found by the client tester, a model. It exited with 1, although all rows were published.

**Cause.** The subscription reports the end of a dropped record as an error.

**Fix.** That error ends the output, unless the query is purged.

**Tests.** `PublishTimeoutTest.theFirstStartTimeIsStoredAtOnceAndADropEndsTheOutput`.
