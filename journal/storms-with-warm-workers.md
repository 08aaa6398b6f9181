# The storm on separate machines, with warm workers and wider windows

## Questions

One machine is saturated by the storm, so it cannot answer these. The cluster is that of [the previous measurement](limits-on-separate-machines.md), the smallest that gives each busy node several cores.

1. With a warm pool of workers and windows from the round trip, what limits the correction?
2. What are the raw rates of the machines' links and disks, and so the limit?
3. Do 10,000 streams with independent boundaries, and fallback heads, keep every row on time at full size?

## Method

As before: 300 nodes of 1.5 GiB on 24 machines of 8 cores, with TLS, and 12 load hosts. Each figure is one run. Runs B and C had the same machines, whose hosts took 9 to 16% of their time on average, against 2 to 8% in the earlier measurement.
One machine of r01 lost 56% in B, and one of r02 53% in C. So no difference from 811f8c43's 34 s can be attributed to the code alone. [Run A](correction-on-separate-machines.md) had a split of 300 s. A fourth run was lost, since one load host started too late.

| Raw rate, MB/s, over 4 s | Round trip of 10 ms | 66 ms | 158 ms | 250 ms | Disk, with a sync |
|---|---|---|---|---|---|
| One connection; eight | 165 to 206; 317 to 354 | 38; 245 | 12; 100 | 6; 48 | 341 to 428 |

The largest region's 1.5 GB therefore need 4.3 s to commit, and one read of them overlaps with that. **The limit on these machines is about 5 s**, with a reconnection and the last round trips.

## Results

B passed the gate, so its record is exact. C was not verified when this was written. The runs require more than the earlier run did: also the rows of the 232 subscriptions that only a fallback head can serve.

| | B: 2e8e3101, seed 915263 | C: e31c8bd6, seed 926831 |
|---|---|---|
| Inventory | `heap_mib: 1536, cores: 2`, so 96 heads per node | No capacities, as in the earlier run |
| **Correction, s** | **48.5** | **about 35** |
| Late rows; of required ones | 5,486; 1,976,788 | not verified; not verified |
| of which due before healing | 3,291 | not verified |
| Slowest start of a fallback head, s | 13.0 | not verified |
| Alert latency, ms: median; p99 | 145; 1,488 | not verified; not verified |
| Healthy p99 of stable latency, ms | 548 | not verified |

| Phase, s from healing: half; 90%; last | B | C |
|---|---|---|
| The backlog is transferred (12 regions) | 8.3; 9.6; 15.1 | 9.9; 15.0; 15.1 |
| Replicas of `sky_hotspot` are current, and those of the selective families before them | 25; 25; 25 | 30; 32; 32 |
| Of `beam_health` | 37; 40; 40 | 33; 34; 35 |
| Of `transient_alert` | 48; 49; 57 | 28; 32; 41 |

| Mean cores in B: computing; in the kernel; waiting for a core | 0 to 10 s | 10 to 25 s | 25 to 50 s |
|---|---|---|---|
| JIT compilers | 36.9; 1.5; 18.5 | 19.8; 0.6; 7.4 | 9.2; 0.2; 1.7 |
| Event loops | 16.4; 4.1; 16.4 | 9.4; 2.6; 7.8 | 7.0; 1.8; 2.9 |
| Replay threads | 4.4; 0.2; 5.5 | 10.6; 0.4; 9.9 | 1.0; 0.0; 1.1 |
| I/O threads | 2.9; 1.7; 7.3 | 1.6; 1.1; 3.3 | 0.6; 0.3; 0.9 |
| Machines busy; WAN, MB/s; syncs in progress | 64%; 1,639; 4.8 | 45%; 745; 3.8 | 28%; 166; 3.3 |

**Why the last were last.** In B, the capacities packed the heads of all global queries onto four nodes. One was on the machine that lost 56% of its time: its loop was full with 0.39 of a core, and every `transient_alert` followed it.
That machine's region also had the slowest transfer. In C, the heads were spread and no loop exceeded 0.42. The slowest transfers were those of r02, whose machines lost 38 and 53%, and of r08, whose remote member is on such a machine. The machines were 72% busy in the first 10 s, and threads waited for cores almost as long as they ran.

## What stands in the way

1. **The JIT compilers still take almost half of all CPU time** in the first 25 s. The workers' warm-up does not reach the members, the heads or the later stages, and it raises the healthy CPU time from 17 to 45 cores while it runs.
2. **Nothing leaves a slow machine.** Its commit, its heads and its role as the replaying replica stay there, and packing makes that worse.
3. **Fallback heads start cold** ([N4801](bugs/N4801-cold-fallback-heads.md)).

Question 3 is open for independent boundaries: no storm with them has run on separate machines.
