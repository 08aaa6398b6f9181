# N101: live rows wait behind a subscriber's correction

Status: open

The clients tester, a model, found it. After an outage of 90 s, the live alerts of a Python subscriber were up to 16 s late.

**Cause.** Live spans had priority only beyond the stable frontier of the feed. Once the whole correction had arrived, they were delivered
in order after it.

**Fix.** While more than one step of a correction is undelivered, live spans are delivered first, as tentative with the cause `backlog`, and
so twice. That fixes the simulated reader. The Python case still had 85 late alerts, the worst after 9.2 s. The likely cause is the part of
the correction that is already in the socket buffers, which nothing can overtake.

A simulated reader without a buffer is late too if the processing times of the events of one step add up, so the step size matters as well.

**Failed attempt.** Giving priority also to spans that were fetched after a reconnection left 102 late alerts, the worst after 7.5 s.

**Test.** `SlowReaderCorrectionTest`. Its case with a buffer is expected to fail.
