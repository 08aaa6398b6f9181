# N860: An undeclared restore of volume snapshots accepts revoked tokens

Status: open where no fix is possible; fixed elsewhere

- **Found by** the developer of the [hold](../restored-copies.md#the-hold-n801), a model.
- **Symptom.** All nodes reboot with volume snapshots, and nobody adds a restore marker. The cluster is not held, and accepts the tokens that were revoked after the snapshots.

## Fixed: some node remembers the revocation

One machine has not rebooted, or one snapshot is later than the revocation. If that node was no voter, or another voter claimed a current disk, its knowledge was ignored.

The catalog now lists the last 256 revocations, and each node copies them to its boot memory. A node refuses every token that its copy or its boot memory lists, from its start on. It also reports them
to a voter at its start and every 30 s, which revokes them again for all nodes. Nothing is held, so a node that returns after `force-vote` stops nothing.

Test: `RestoreHoldTest.undeclaredRestoreRepeatsARevocationThatAnyNodeRemembers`.

## Open: no node does

Every snapshot precedes the revocation, and every machine has rebooted. Written by a model:

1. History A: at time T all machines lose power. They boot at time U.
2. History B: at T all volumes are snapshotted, and then token K is revoked. All machines boot from the snapshots at U, with no marker.
3. A snapshot is what a power loss leaves, and a boot erases all memory. So at U, every disk, memory and clock is equal in A and B.
4. After U, let the only client be one that presents K, and let the network behave equally. Then every node does the same in both.
5. In A, K must be accepted without an operator: the cluster promises to continue after a reboot of all machines, and not to be held. So K is accepted in B.

By step 4, no witness among the clients helps. The same argument covers a node that remembers but is down or cut off. Only state outside the machines can tell A from B, which is what the marker is.

`RestoreHoldTest.rebootOfAllNodesNeedsNoRelease` is history A. `undeclaredSnapshotRestoreAcceptsNoRevokedToken` is B, and is expected to fail.

## The hold that was built and undone

After a reboot of all voters, commit 1b0787af refused tokens without the admin role until `nodes release`. That gave up step 5: every power loss stopped all input and output ([N2343](N2343-reboot-hold-stops-cluster.md)).
