# The storm on separate machines

## Question

On one machine, the correction of a [10-minute storm](runtime-results.md) takes 27 of 32 cores for the nodes, beside the emulator and the harness,
and all regions share one disk. Its 136 s and its late rows may come from those shared resources, or from the design. Only a run with cores
and a disk per region can tell. The smallest such cluster has 12 machines, one per region.

## Method

Each region was one virtual machine with 8 cores and 32 GiB: 25 nodes with 256 MiB and TLS, and the region's `bench skywatch load`. Round trips were
20 ms within three groups of four regions, and 110, 160 and 230 ms between the groups, with 0.01% loss. The split dropped packets. A probe every 50 ms between all
machines bounded the cut and the healing to 0.4 s each. The machines' traffic went through tunnels that used their cores.

**The machines were not idle.** Their hosts took 0 to 67% of the CPU time (`vmstat`'s steal), differently for each machine and minute. Times are upper bounds.

## First run

It had the code of the one-machine run, plus frames off the heap and backlog stripes. Seed 41001.

| Figure | One machine | 12 machines |
|---|---|---|
| Gate | Passed | Passed |
| Backlog committed, s after healing | 60 | 10 to 35, by region |
| Correction, s | 136 | 90 |

- The last queries were the 45 `sky_hotspot` and `brightest` of one node. From 35 s on, two regions each had an event loop at 0.8 to 0.9, while most machines were half idle.
  So more cores alone do not reach 30 s: the sequential work of single nodes is the next limit.
- The run's 141,677 late rows are no result. The first status request of r07's load process had no answer from the far regions within its 2 s, and the harness took the
  placement from the replicas that had answered. A query without any then counted as having a chain in r07. The harness now reads the assigned nodes (`PlacementTest`).

## Second run

a70f39b5, seed 41002, on 12 new machines. It adds the [faster transfer](bulk-commit.md), [sealed job output](sealed-job-output.md), [cheaper jobs](replay-cost.md) and the
[changes to staged queries](staged-queries-after-healing.md). Steal was at most 3% before the fault, so the two runs do not show what those changes gained by themselves.

| Figure | Value |
|---|---|
| Gate | Passed |
| Late rows of 2,357,688: before, during, after the fault | 0; 0; 116 (108 `site_cluster`, 8 `pair_coincidence`), all due within 4 s of healing |
| Worst latency | 3.27 s |
| Backlog transfers | Nine took 5.6 to 11.6 s; three, all from or to r04 or r07, took 23 to 26 s |
| Correction | 55.8 s; the last was `beam_health` |
| Busy share of each machine in the 60 s after healing | 24 to 80% |

r04 and r07 had 46 to 57% steal from 5 s before healing to 3 s after it, and the listed late rows are all at r07. That may explain them; the run does not prove it.
The source tree on the machines was updated 9 s before healing, by mistake. The running build was not affected.

## Answer

Shared cores explain most late rows of a one-machine storm, and about a third of its correction time. They do not explain the rest: with three times the cores and twelve disks, the
correction still misses 30 s by a factor of two while no machine is saturated. Both runs ended with the heads of one node, whose results one event loop takes in order.
The next step is to spread a family's heads over more nodes for a correction, or to take their results off that loop.
