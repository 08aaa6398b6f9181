# U28: A revoked admin token could release the hold after a restore

Status: fixed

Known from the manual, and reproduced in the simulation. An admin token that was revoked after the backup could release the hold, and create further tokens that outlast a repeated revocation.

**Cause.** Every token that the cluster knew was from before the restore.

**Fix.** Each voter that sees a hold issues a new admin token, and writes it to `restore.token` in its data directory. Only such a token releases the hold or creates tokens during it. It can also revoke `admin`.
The voters issue it, and not the `restore` command, so that copies and declared snapshots get it too. Of the older tokens, only `admin.token` is accepted.

**Why `admin.token` still runs statements.** The manual promises that an admin token sees the hold in `status` and repeats the lost statements. That it works until its revocation is repeated is the stated
condition of any restore, as for removed nodes. An operator who replaces that file before the start has no such window, and a node that [remembers the revocation](N860-undeclared-snapshot-restore.md) refuses it.

**Cost.** In a deployment, the operator fetches the file from a voter's machine. The catalog has a new kind of entry, which earlier releases ignore.

**Tests.** `RestoreHoldTest.revokedTokenOfTheDirectoryNeitherReleasesTheHoldNorOutlastsItsRepeatedRevocation`, `.tokenOfAnEarlierHoldDoesNotReleaseALaterOne` and `.restoredClusterDoesNotAcceptARevokedAdminToken`.
