# N101: live rows wait behind a subscriber's correction

Status: open

The clients tester, a model, found it. After an outage of 90 s, the live alerts of a Python subscriber were up to 16 s late.

**Cause.** Live spans have priority only beyond the stable frontier of the feed. Once the whole correction has arrived, they are delivered
in order after it.

**Failed attempts.** Delivering live spans first as tentative, and later again as stable, left 85 late alerts, the worst after 9.2 s. The
likely cause is the part of the correction that is already in the socket buffers. It also caused [N210](N210-slow-reader-never-stable.md),
and was reverted. Giving priority also to spans that were fetched after a reconnection left 102 late alerts, the worst after 7.5 s.

**Test.** The two `liveRowsDoNotWait` cases of `SlowReaderCorrectionTest`, which are expected to fail.
