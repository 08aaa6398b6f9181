# N210: a slow subscriber never became stable after an outage

Status: fixed

The reader tester, a model, found it. At 2,000 rows/s, the stable lag of a reader of 3,000 rows/s grew by 0.5 s per second. No release had it.

**Cause.** The partial fix of N101 delivered each live row twice during a correction, so a reader below twice the input rate never caught up.

**Fix.** That change was reverted. The later fix of [N101](N101-live-rows-behind-correction.md) gives live rows only the capacity that the correction does not need.

**Test.** `SlowReaderCorrectionTest.readerBelowTwiceTheInputRateBecomesStableAfterAnOutage`.
