# N23: resuming inside an expired version skipped rows

Status: fixed

The clients tester, a model, found it. `subscribe --state` omitted 10 alerts and exited with 0.

**Cause.** The subscription raised `from` to the start of the oldest listed version, also when retention had deleted an earlier one.

**Fix.** It does so only if that version is the first, or the reader has no position. Otherwise it fails with `not_found`.

**Test.** `RecordCursorTest.spanOfAnExpiredVersionIsAnError`.
