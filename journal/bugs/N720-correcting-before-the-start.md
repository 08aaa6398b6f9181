# N720: The state is `correcting` without a fault while the sources are behind the start

Status: fixed

- **Found by** the final tester, a model, on real processes. The fix of [N444](N444-false-stable-during-crashes.md) introduced it.
- **Symptom.** A healthy source sends event times 40 s behind the clock. A query or subscription that starts now is `correcting` with the cause `backlog` after `max_delay`. Rows are not affected.
- **Cause.** Before the first live output, `QuerySubscription.hasLiveOutputStopped` compares the stable frontier, an event time, with the wall clock.
- **Fix.** None was attempted. Undoing the fix of N444 would restore a false `stable`.
- **Test.** `QueryStatusTest.subscriptionIsStableWhileADelayedSourceIsBeforeItsStart`, expected to fail. Its control, with a start that the source has passed, passes.

**Resolution.** The replicas report a backlog, and the subscriber reads no wall clock. Test: `QueryStatusTest.subscriptionIsStableWhileADelayedSourceIsBeforeItsStart`.
