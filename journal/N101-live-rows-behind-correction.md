# N101: live rows waited behind a subscriber's correction

Status: fixed

The clients tester, a model, found it. After an outage of 90 s, live alerts were up to 16 s late.

**Cause.** Live spans had priority only beyond the stable frontier of the feed. Once the whole correction had arrived, they were delivered
in order after it.

**Fix.** While more than one step of a correction is undelivered, live spans are delivered first, as tentative with the cause `backlog`.
They are thus sent twice. Bytes that are already in the socket buffers of an HTTP client still come first.

**Test.** `SlowReaderCorrectionTest`.
