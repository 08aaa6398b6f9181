# N407: subscribers report `stable` while all streams are paused

Status: fixed

**Found** as a tester's lead, and reproduced in simulation by a developer; both are models. The output was 21 s behind, and `status` gave `stalled`.

**Cause.** `StatusTracker` exempted paused streams, although a query that no input reaches is promised to be `stalled`.

**Fix.** A subscriber reports `stalled` with the cause `paused`, as `status` does.

**Test.** `PausedStreamTest.subscriberAndStatusAreStalledWhileAllStreamsArePaused`.
