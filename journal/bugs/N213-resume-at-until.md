# N213: an event stream that resumed at its `until` did not end

Status: fixed

The reader tester, a model, found it with `from=T&until=T` and idle input. No release had it.

**Cause.** `until` was compared only after a stable event.

**Fix.** A start at or after `until` is refused as `invalid`, like `Last-Event-ID: end` and as on the command line. An empty response would
make a client of server-sent events reconnect forever.

**Test.** `HttpApiTest.refusesToResumeAtOrAfterUntil`.
