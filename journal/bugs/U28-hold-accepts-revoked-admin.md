# U28: The hold after a restore accepted revoked admin tokens

Status: open, narrowed

Known from the manual, and reproduced in the simulation. An admin token that was revoked after the backup could run statements and release the hold.

**Narrowed.** During the hold, and on a restored node that has not reached the leader, only the token of the nodes' `admin.token.sha256` is accepted. That file is not part of a backup, and an operator can replace it without any token.

**Remains.** If that very token was revoked after the backup and the file was not replaced, it works again. So do the credentials of a removed node.

**Not built.** A token that `restore` issues. The command runs once per machine, so each node would have to add its token to the catalog, and the operator would have to fetch one. Restores from snapshots run no command at all.
Replacing `admin.token` in `restore` would end the agents that use it, which continue by themselves today.

**Cost.** Other admin tokens wait for the release.

**Tests.** `RestoreHoldTest.restoredClusterDoesNotAcceptARevokedAdminToken`. `restoredClusterDoesNotAcceptTheRevokedTokenOfItsDirectory` is expected to fail.
