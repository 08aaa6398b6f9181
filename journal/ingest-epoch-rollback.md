# A rolled-back disk must not revive an ingest epoch

## Problem

One member suffices to end an epoch; that is how a remote member seeds a new set after its home region is destroyed. Let
B leave `{A, B, C}` that way, commit in epoch 2, and then be restored to a disk image from between the last commit of
epoch 1 and its takeover. The image lacks no committed entry of epoch 1, so nothing marks it as old. If B now meets A and
C, and none of them reaches the catalog, epoch 1 commits again beside epoch 2.

`sealedMemberWithAnEmptyOrOldDiskDoesNotReviveTheOldEpoch` reproduced it: the old epoch's committed frontier moved from
2.65 s to 18.65 s with a second source's rows, so two contents were acknowledged for the same spans.

To A, B and C, this schedule equals an ordinary restart of B during a split. No rule over their disks and messages can
allow one and refuse the other. The evidence must come from somewhere else.

## Options

| Option | Outcome |
|---|---|
| Seal two members | One survivor could no longer seed a set. Rejected. |
| A lease: B was never silent long enough to take over | Safety would depend on clocks, and most restarts take longer than a takeover. Rejected. |
| Detect a restore by inode numbers and change times | Misses snapshots of a volume or file system. Rejected. |
| Witness nodes in the members' regions must record each set change | With two nodes per region, the only witness is cut off together with the member that must be replaced. Rejected. |
| Ask the catalog after every start | Safe. But a process restart during a split would stop commits until healing, although no member needs replacing. |
| Keep the known epochs in the machine's memory (`/dev/shm`) | Safe: it outlives a process, and no disk restore touches it. Lost at a reboot. |
| Ask every node for its epoch | Safe while one member of the later epoch keeps its disk. Useless in a split, but it works while the catalog has no leader. |

The last three are combined: a member counts once any of them has confirmed its epoch (`EpochGuard`, `EpochSurvey`).
With only the catalog and the boot memory, `resumesWithoutTheCatalogAfterAQuickRestart`, which cuts the power, failed in
all 3 cases. The survey was added for it.

The catalog is asked once per process, not per partition, so that a node which later joins a set needs no further call.
The first version used `ReplicatedCatalog.synchronize`. A leader answers that from its own state, without a quorum
round, so it is now an empty transaction.

## Cost

A member whose machine reboots during a split that hides the catalog majority does not count until the split heals. Its
partition's output is tentative until then. That is the schedule which cannot be distinguished from the faulty one.
