# N390: A finishing version failed on input after its boundary

Status: fixed

- **Found by** the history tester, a model: a burst that only the new SQL should read exceeded the quota of the old version's scan, while a silent site kept that version from finishing.
- **Cause.** Only stages stopped at the end of a version's span.
- **Fix.** The scans of a replaced version, a repair or a continuation read no row after it. A consumer with an older membership version still gets them, since it may not know that end.
- **Rejected.** Ignoring the failure at the consumer. One step of the scan can cover the boundary and the burst.
- **Limit.** The end of a dropped query can still move, so its scans read on.
- **Test.** `InputAfterBoundaryTest`.
