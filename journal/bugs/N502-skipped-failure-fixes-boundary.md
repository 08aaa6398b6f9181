# N502: A skipped failure made a future boundary permanent

Status: fixed

- **Found by** the record tester, a model: after a replacement with a past `start` and a 1 h window, no statement could cancel the boundary, and the old version ignored a drop.
- **Cause.** The fix of N388 drained the failed version if the input had reached the `start`. The end of a drain cannot move back.
- **Fix.** The input must have reached the boundary.
- **Cost.** Otherwise a version that fails again stays `failed` and holds its input until a further statement, as with a future `start`.
- **Test.** `SkippedFailureTest.boundaryInTheFutureCanBeCancelledAlthoughItsStartIsPast`.
