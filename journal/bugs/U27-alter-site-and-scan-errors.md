# U27: ALTER SITE without a majority, and the count of scan errors

Status: open for `scan_error_count`; `ALTER SITE` is ruled out

Listed by a model that read the journal and the manual.

**`ALTER SITE`.** Without a catalog majority, it changes the streams that the node knows and then fails. That is the documented behaviour, and its error says which streams may have changed.
A cut-off region must be able to pause a site, and cannot learn whether that has other streams. Success would be [N164](N164-stale-stream-statements.md) again.

**`scan_error_count`.** It is 0 after a restart of every replica, and a step that a restarted replica repeats in part counts in full. No row is affected.

**Cause.** `ScanErrorCounter` is in memory. A checkpoint has only the error count of the stage's own operators.

**Fix.** Not attempted. The count belongs into the checkpoint and into the state that a replica copies from its peer, which changes both formats.
A file of its own was rejected: it would be ahead of the checkpoint, so each restart would count the rows of its first step twice.

**Test.** `ScanErrorCountTest`, which is expected to fail.
