# N64: `ARRAY_AGG ... OVER` failed in a correction

Status: fixed

**Found** by the SQL tester, a model, with arrays of 500 doubles and a source that was 25 s late.

**Cause.** The limit of 32 MiB applied to the arrays of a whole step.

**Fix.** `OVER` emits its results in chunks of 1 MiB, and the limit applies to one frame. Steps of plans with arrays or text results of `OVER` are
repeatable, as in [N63](N63-text-limit-per-batch.md). That covers the arrays of sessions too.

**Test.** `StepSizeTest.arraysOfABacklogMayExceedTheLimitOfOneArray`, for `ROWS` and `RANGE`.
