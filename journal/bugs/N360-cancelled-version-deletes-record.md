# N360: Cancelling a scheduled replacement deleted the earlier record

Status: fixed

- **Found by** the tester of the fixes, a model: with `retention = '30d'`, 65 of 186 stable rows were gone within seconds. No release had the bug.
- **Cause.** The fix of [N254](N254-future-boundary-blocks-replacement.md) moves a cancelled version's start back, while its log still begins at the future boundary.
  Since the fix of [N310](N310-trimmed-middle-version.md), `VersionCleaner` took that for a trim, and deleted all earlier versions.
- **Fix.** A version expires its predecessors only if its own stable output, within its span, also covers a whole retention.
- **Test.** `ScheduledVersionTest.cancelledVersionExpiresNoPredecessor`.
