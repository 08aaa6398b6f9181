# N600: A replacement with a `boundary` did not continue a failed earlier version

Status: fixed

- **Found by** the operator tester, a model, who repeated a replacement after a restore. It was refused or, with a `start`, left a permanent gap: readers got 3 of 12 rows.
- **Cause.** The requested boundary also limited the start of the [continuation](N253-failed-replaced-version.md), whose span ends before it.
- **Fix.** It applies only to the latest version.
- **Test.** `ContinuedVersionTest.replacementWithABoundaryContinuesTheFailedVersion`.
