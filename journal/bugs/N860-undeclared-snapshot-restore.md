# N860: An undeclared restore of volume snapshots accepts revoked tokens

Status: open

- **Found by** the developer of the [hold](../restored-copies.md#the-hold-n801), a model.
- **Symptom.** All nodes reboot with volume snapshots, and nobody adds a restore marker. The cluster is not held, and accepts the tokens that were revoked after the snapshots.
- **Test.** `RestoreHoldTest.undeclaredSnapshotRestoreAcceptsNoRevokedToken`, which is expected to fail.

## Counterexample

Written by a model. Nobody else has checked it yet.

| History | Events | Right outcome |
|---|---|---|
| 1 | All machines lose power at T, and boot. | Accept the token. This is within the fault model. |
| 2 | Snapshots are taken at T, the token is revoked, and all machines boot from the snapshots. | Refuse it. |

**To the remedy, a hold after a restore.** Every disk and every memory is equal in both. Evidence would have to come from outside the cluster, which is what the marker is.

**To stopping.** A hold after every reboot of all voters does not close it for admin tokens: an admin token releases the hold, and the cluster cannot tell which one was revoked.
It would close it for the other roles. That was rejected, since an unattended observatory would then send no alert after a power cut, nor a single node after a reboot, until an operator came.
This part is a choice, not an impossibility.
