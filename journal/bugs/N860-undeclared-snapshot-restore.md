# N860: An undeclared restore of volume snapshots accepts revoked tokens

Status: open

- **Found by** the developer of the [hold](../restored-copies.md#the-hold-n801), a model.
- **Symptom.** All nodes reboot with volume snapshots, and nobody adds a restore marker. The cluster is not held, and accepts the tokens that were revoked after the snapshots.
- **Test.** `RestoreHoldTest.undeclaredSnapshotRestoreAcceptsNoRevokedToken`, which is expected to fail.

## Counterexample

Written by a model. A second model has checked it.

| History | Events | Right outcome |
|---|---|---|
| 1 | All machines lose power at T, and boot. | Accept the token. This is within the fault model. |
| 2 | Snapshots are taken at T, the token is revoked, and all machines boot from the snapshots. | Refuse it. |

**To the remedy, a hold after a restore.** Every disk and every memory is equal in both. Evidence would have to come from outside the cluster, which is what the marker is.

**To stopping.** A hold after every reboot of all voters does not close it for admin tokens: an admin token releases the hold, and the cluster cannot tell which one was revoked.
It would close it for the other roles. That was rejected, since an unattended observatory would then send no alert after a power cut, nor a single node after a reboot, until an operator came.
This part is a choice, not an impossibility.

## The hold that was built and undone

A later change did stop: after a reboot of all voters, tokens without the admin role were refused until `nodes release`. It is in commit 1b0787af. The test above passed with it, but admin tokens and
cut-off nodes still accepted a revoked token, and every power loss stopped all input and output ([N2343](N2343-reboot-hold-stops-cluster.md)).

The cluster promises to continue without a hold after a reboot of all machines. A boot from snapshots has the same state, so no fix can keep that promise.
