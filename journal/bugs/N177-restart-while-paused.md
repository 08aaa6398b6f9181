# N177: A restart during a pause blocked the active streams

Status: fixed

Found by the source tester, a model. The stable frontier stopped.

**Cause.** The agent waited for the admission of a paused segment, which needed the segments behind that wait.

**Fix.** The primary compares a deferred segment whole, and its receipt ends the wait.

**Cost.** The committed spans of a deferred segment are compared once more.

**Tests.** `AgentRestartTest.aRestartSendsTheActiveStreamsWhileAnotherIsPaused`, `inputThatContradictsAPausedStreamFails`.
