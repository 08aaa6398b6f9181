# Why an overload fed itself, and the seconds after healing

## Problem

With [backlog in the background](backlog-priority.md), the cluster still stayed overloaded. Background tasks took 5% of the event
loops; the rest was live work that had become two or three times as expensive *because* it was late. The runs are described in
that entry.

## The feedback loops

| Loop | Evidence | Change |
|---|---|---|
| Scans stopped during a split, and all started cold at healing | Reading the log took 17% of the loops | The preferred member keeps them running. |
| A slow input was read from all three members for as long as it was slow | WAN traffic stayed at twice the normal rate | A trial of 2 s with growing pauses, and none if more than two inputs are slow. |
| Near the end of a correction a scan ran both lanes, and its stable lane warmed up again each time it fell behind | 46% of the busiest member's loop, for good | The stable lane only skips. The tentative lane takes its place once it has read all input and that input is committed: a member resets its scans if a commit contradicts what they read. |
| Each revision read its whole lookback, up to an hour, in the foreground | 4 to 6 cores | It starts from a recent fork, and moves to the background once it cannot meet the bound. |
| Regions return one by one, and each caused a revision in all eight stages | 56 late `transient_alert` rows | After the first return, a lane waits 1.5 s for the others, within its deadline. |
| Scans that were behind took 16 steps per turn, drifted apart, and each decoded the log for itself | 37% of the busiest member's loop | The scan that is furthest behind gets the next turn. |
| All pending connection attempts complete at healing, seven per dialer | Late 1 s queries in the first second | An attempt lasts three round trips, and only `LIVE` dialers retry often. |
| In `uplink`, every member ran every scan when the sources returned, beside their backlog | Tentative lanes took 5.5 cores instead of 3 | Spare members stop their scans, and the backlog starts 3 s later. |

## Runs

| Scenario | With | Heap | Late rows | Correction |
|---|---|---|---|---|
| `storm`, 40 s | The start | 512 MiB | 804,767 | Only after the load had ended |
| `storm`, 40 s | Background frames, one redo, warm scans, bounded hedging | 512 MiB | 984 | Only after the load had ended |
| `storm`, 30 s | Promotion of the tentative lane | 512 MiB | Not checked | Collapsed after 15 s, on revisions |
| `storm`, 30 s | Revisions from forks | 512 MiB | 239 | 22.9 s |
| `uplink`, 30 s | The same | 512 MiB | Not checked | Only after the load had ended |
| `storm`, 30 s | Turn order, the wait at healing, fewer attempts | 512 MiB | 50 | 18.3 s |
| `uplink`, 30 s | The same | 512 MiB | 1,076 | 28.1 s |
| `uplink`, 30 s | Spare scans stop, later backlog, cheaper tentative steps | 512 MiB | 0 | 23.5 s |
| `region-split`, 60 s | The same | 256 MiB | 0 | 12.7 s |
| `half-split`, 40 s | The same | 256 MiB | 2,317 | 15.6 s |
| `storm`, 45 s, 1 Gbit/s | The same | 256 MiB | Not checked | About 52 s |
| `storm`, 30 s, 1 Gbit/s | A second timeout before hedging; pauses of up to 600 ms | 256 MiB | Not checked | About 46 s |
| `storm`, 30 s, whole gate | The followed view; pauses of up to 250 ms | 512 MiB | 49 | 16.3 s |
| `half-split`, 30 s, 1 Gbit/s, whole gate | The same | 512 MiB | 2 | 14.1 s |

## Equal views

All but three of the late rows in the runs with 50 and 2,317 were not a matter of load. After a symmetric split, both replicas of
`beam_health` lack equally much for one window of up to 60 s, and the subscriber took whichever version came first, or the other
replica's during a pause. That version lacks the subscriber's own side. A feed now keeps to the view that it has followed.
Comparing with the preceding segment was not enough, since one pause then changed the view for good. A subscriber on the
*smaller* side of a split still changes to the larger side's view.

## Why promotion is safe

A promoted lane has read uncommitted rows. If the log later has other rows, discards them or gains a stream, the store resets its
scans. If rows were absent, the lane is not promoted for one lookback. `LanePromotionTest` found no wrong stable row in 13 cases;
with the reset after discarded offers and the absence and revision checks removed, 9 of them fail.

## Still open

- The 49 late rows were due in the first 3 s after healing, and the sampled pairs all had input from the region of the busiest member.
  Three changes were tried together on the same seed: a pause between revisions of a tenth of the deadline instead of half, fetches
  that start 2.5 s after healing, and the larger background share only after 3 s of saturation. That run, with 256 MiB, had 1,268 late
  rows and took 29.3 s. The hypervisor took two to three times as much CPU and collections paused for up to 543 ms, so the cause is
  not known. The changes were dropped.
- With 256 MiB and 36 nodes, a member keeps about 85 MiB alive and allocates up to 500 MB/s in a `storm` correction. It runs a full
  collection of 130 to 380 ms every 1 to 3 s. Pausing for four times each stall, up to 600 ms, then mostly gave the cores to
  other programs, so the pause is now twice the stall, up to 250 ms.
- One `storm` with 300 nodes saturated the machine at healing, and then exhausted its memory, which other work shared. It has no
  figures.
