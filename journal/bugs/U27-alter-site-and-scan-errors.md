# U27: ALTER SITE without a majority, and the count of scan errors

Status: fixed for `scan_error_count`, except [N3261](N3261-scan-errors-of-a-divided-step.md); `ALTER SITE` is ruled out

Listed by a model that read the journal and the manual.

**`ALTER SITE`.** Without a catalog majority, it changes the streams that the node knows and then fails. That is the documented behaviour, and its error says which streams may have changed.
A cut-off region must be able to pause a site, and cannot learn whether that has other streams. Success would be [N164](N164-stale-stream-statements.md) again.

**`scan_error_count`.** It was 0 after a restart of every replica, and a step that a restarted replica repeated in part counted in full. No row was affected.

**Causes.** The count was only in memory. And in a staged query, the first stage counted all scans of a confirmed step, but each stage its own of a computed one. Stages choose that independently.

**Fix.** The count is part of the checkpoint, and so of the state that a replica copies, like the digest. A lane's step has the counts by stage.
A file of its own was rejected: it would be ahead of the checkpoint, so each restart would count the rows of its first step twice.

**Cost.** The checkpoint has format 3. One of format 2 has the count 0, so errors from before the upgrade are not counted.

**Limit, from reading.** A step's errors belong to one of its chunks. If only a part of a large tentative step is confirmed and the rest is computed again, its count can be off.

**Tests.** `ScanErrorCountTest` and `ScanErrorFaultTest`.
