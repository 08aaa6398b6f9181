# N2147: A webhook ignored `Retry-After` as a date

Status: fixed

- **Found by** the client tester, a model: it retried 8 times before that date.
- **Cause.** Only seconds were parsed.
- **Fix.** An HTTP date is parsed too.
- **Test.** `WebhookResponseTest.retryAfterIsSecondsOrADate`.
