# Evicting a member whose disk hangs, and no other

## Problem

A commit needs every member's sync. At b29907f the primary suspected a member that left entries unacknowledged for 1.4 s,
and evicted it if it then missed one probe of 600 ms. A probe needs no disk, so this was wrong both ways:

- A member whose fsync hangs answers every probe. It stayed for good, and the partition never committed again. The
  primary's own syncs were not watched at all.
- While all disks are slow, every member is suspected all the time, and one blocked loop evicts it. The newcomer then
  copies the whole history onto disks that are already too slow.

`IngestHungDiskTest` had 15 failures in 18 cases at b29907f. The `replaces...` cases failed with `["r01-n01", "r01-n02",
"r02-n01"] not to contain` the hung node. `keepsItsSetWhileEveryDiskIsSlowAndALoopBlocksBriefly` ended in epoch 2 or 3,
not 1, with pauses of only 1 s. The three cases in which every disk hangs and no loop blocks passed, and guard the new rule.

## Options

1. **Evict on a late acknowledgement, without the probe.** Rejected on paper: it evicts everyone when all are slow, and a
   remote member whose backlog waits for the WAN.
2. **The primary compares acknowledged indexes,** as Kafka's ISR does. Rejected on paper: an acknowledgement mixes disk
   and network. It also says nothing before a term is established, and a member that restarts on a hung disk stops there,
   in the sync of its promise.
3. **Each member compares its own pending sync with the sync durations in the others' heartbeats.** Chosen
   (`SyncMonitor`). It covers every role and the promise, and the network has no influence. A stalled primary resigns, and
   the ordinary election and set change follow.

Reachability is now a separate signal: each heartbeat says how long its sender has not heard from the receiver, which
detects the one-way split that the acknowledgement delay was added for.

No safety rule changed. Resigning, staying out of an election and proposing a set were always allowed at any time, so
`models/ingest.pml` is unchanged.

## Details that were needed

- **The factor of 8** and a lag that must last 2 s keep equally slow disks from evicting each other. With all disks at up
  to 800 ms per sync, a hung member is still replaced.
- **Wrong guess:** that the duration of the others' last sync is enough. When a general slowdown with syncs of up to 5 or
  12 s ended, two disks were fast again while the third was still in its last slow sync, and it was evicted. A slow sync is now
  remembered for eight times its duration, at most 16 s. The price: a disk that stays hung after all hung is replaced
  after about 20 s, not 3 s.
- **A backlog's sync is long for a good reason.** It gets 1 s per 4 MiB. Only the bytes written before the sync began count,
  or the writes behind a hung sync would extend its timeout.
- **Candidates test their disks** (`DiskProbe`). Otherwise the repair that restores the default set would add the hung node
  again every 10 s in a region of two nodes.
- **One change at a time** cannot be absolute. The history copy ends only after a commit, so a newcomer that hangs would block
  it for good. A stall during the copy counts after 10 s per unfinished change, which is also the back-off.

## Limits

A hung member cannot seal its copy, so it counts as lost for the trust rule. If all other members have restarted since the last
commit, the partition waits for that disk or for `FORCE RECOVERY`, as it does for a dead member.
