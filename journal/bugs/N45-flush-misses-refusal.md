# N45: flush reported success for refused rows

Status: fixed

The clients tester, a model, found it. Two threads shared a source, and the `flush` of a paused stream's thread returned normally for 22 of
50 refused rows.

**Cause.** The first `flush` of any thread cleared the one stored failure.

**Fix.** A refusal is also kept for the thread that sent the segment.

**Test.** `SourceQuotaTest.senderGetsARefusalThatAnotherThreadHasFlushed`.
