# N274: `publish` kept a mistyped first `--from`

Status: fixed

Suspected by a model that read the code, and reproduced by the test below. After a time in the far future it published nothing, and after one before the
retained record every run failed.

**Cause.** The fix of N122 stores the first start time at once, and later runs ignored theirs.

**Fix.** The state notes that it is only a start time. An earlier `--from` then replaces it, which neither skips nor repeats a record. A run whose own
start time is refused restores the previous state. A later `--from` is still ignored, since it would skip rows.

**Tests.** `PublishTimeoutTest.anEarlierStartTimeCorrectsOneFromWhichNothingWasPublished`, `aStartTimeBeforeTheRetainedRecordIsNotKept`.
