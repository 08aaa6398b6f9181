# N860: An undeclared restore of volume snapshots accepts revoked tokens

Status: open

- **Found by** the developer of the [hold](../restored-copies.md#the-hold-n801), a model.
- **Symptom.** All nodes reboot with volume snapshots, and nobody adds a restore marker. The cluster was not held, and accepted the tokens that were revoked after the snapshots.
- **Narrowed** by stopping. A voter without a boot memory is unresolved until a resolved voter sends a hello. A leader that is unresolved puts a `RebootHoldEntry` before any other
  transaction, and tokens without the admin role are refused until `nodes release`. A rebooted node refuses them until its first transaction has an outcome, since that follows the hold.
- **Cost.** After a power loss of all voters, and each reboot of a single node, such tokens wait for an operator. Input with an admin token is not held: the restore time protects it.
- **Tests.** `RestoreHoldTest.undeclaredSnapshotRestoreAcceptsNoRevokedToken` failed before. `snapshotOfACutOffNodeAcceptsNoRevokedToken` is expected to fail.

## Counterexamples to what remains

Written by a model.

**To the remedy, a proof that a disk is current.** Every disk and every memory is equal after a power loss at T and after a boot from snapshots of T. Snapshots that include the
memory even equal a pause of all machines, so they cause no hold at all; stopping there would mean stopping at every instant.

**To stopping, for an admin token A.**

| History | Events | Required |
|---|---|---|
| 1 | All machines lose power at T. A is the operator's only token. | A request with A ends the stop. |
| 2 | Snapshots at T. The operator creates B, and revokes A. All machines boot from the snapshots. | No request with A has an effect. |

The cluster does not know B, and the requests are equal. A stop that no request ends needs a change of the nodes' files after each power loss, before even `status` answers. That is the restore
marker with its meaning inverted, and it would not help: the restored catalog accepts A again until the operator has used A to revoke it, as after a declared restore.

**To stopping, for another token at a cut-off node.**

| History | Events | Required |
|---|---|---|
| 1 | A region is cut off at T, and its machines reboot. | It serves its sources and subscribers ([freshness](../../docs/guarantees.md)). |
| 2 | Snapshots at T, a revocation, and a boot from the snapshots, with that region cut off. | It refuses the token. |
| 3 | The region is cut off at T, the token is revoked, and the region's machines reboot. | As in 2. |

The region's state is equal in all three. History 3 has no restore, and is the fault model's "a cut-off node cannot learn of a revocation". Stopping until healing is possible here, but
gives up the first promise in every split with a reboot, and still accepts the token in history 3 without the reboot.

## Check of the counterexamples

By a second model, which had not written them.

- The first and the third hold: the states are equal, and history 3 of the third has no restore.
- The second holds only for the operator's *only* token. Other admin tokens could wait for the release, as they do after a restore ([U28](U28-hold-accepts-revoked-admin.md)).
  That was not extended to reboots: a site that has revoked `admin` would have to replace a file on every node after each power loss. So this part is a choice.
