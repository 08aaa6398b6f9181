# N84: flush did not return while another thread sent

Status: fixed

The clients tester, a model, found it. A `flush` took 27 s instead of 105 ms.

**Cause.** It waited until no segment was outstanding.

**Fix.** Segments have sequence numbers, and `flush` waits for those before the call.

**Test.** `SourceQuotaTest.flushDoesNotWaitForALaterSegment`.
