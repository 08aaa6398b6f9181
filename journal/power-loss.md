# Power loss on separate machines

## Problem

A killed process leaves its writes in the page cache, so no test on one machine shows that the real `FileStorage` syncs
what it claims to. The simulation checks only the order of the calls.

## Method

`bench durability` injects no faults, so that it works with any way of cutting power. Its rows are random: a deterministic
load would generate a lost span again after a restart, and hide the loss.

Seven virtual machines with 2 cores each ran six nodes in three regions, with TLS, and one source at 7,000 rows/s. The
home region was 20 ms from the others. A power loss killed the processes without closing their connections and dropped
all unsynced file content. The spool was on the affected disk, and the ledger was not.

| Machines that lost power | Times |
|---|---|
| All seven at once | 8 |
| All six nodes, within about 1 s, while the source ran | 4 |
| The source, once with 403 segments of backlog | 8 |
| The four remote nodes | 3 |
| Both home nodes | 1 |

## Result

In these 24 power losses over 5.3 minutes, the replica set changed five times. The ledger listed 1,836,800 acknowledged
rows and 1,897,980 spooled ones. All were in the record exactly once. The record had 840 more, which the source had spooled
but not yet listed when it lost power.

As a control, the nodes ran with the `force` calls removed from `DiskSyncer`. One power loss of all machines then lost 200
of 300 acknowledged segments, and `verify` failed.

The power loss was emulated. It tears no 4 KiB block, and any fsync saves all renames.
Torn writes and lost renames are therefore covered by the simulation only, and a drive's own cache by neither.
