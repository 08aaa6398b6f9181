# N131: an expired span was exported as empty

Status: fixed

The clients and operator testers, both models, found it. `export --until` before the retained record exited with 0, and replaced an earlier
export by an empty file.

**Cause.** `export` returned at once if the oldest version began after `--until`. A subscription did not know the reader's end, and moved
past it to the retained start.

**Fix.** The cursor has `until`, in HTTP too, and the subscription fails if retention has passed it. `export` always subscribes.

**Test.** `RecordCursorTest.spanOfAnExpiredVersionIsAnError`.
