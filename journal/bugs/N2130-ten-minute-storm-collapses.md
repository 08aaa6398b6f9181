# N2130: the 10-minute storm collapses after healing

Status: the collapse did not recur. The late rows and the slow correction that remain are [K31](K31-late-rows-after-healing.md) and [K32](K32-slow-correction.md).

- **Found by** the tester of the main job, a model, at 322e186d: `bench skywatch --scenario storm --retention 2m --seed 217621` on 300 nodes.
- **Fixes.** The [recovered fixes](../recovered-work.md), and those of N2080 and N2081. The runs do not separate their gains.

| One run each, with an exact record | 322e186d | 341cd51f, seed 630417 |
|---|---|---|
| Late rows | 1,760,644 | 64 |
| Worst latency, s | 463 | 3.5 |
| The backlog's commit, s | 350 | About 30 |
| Correction, s | 488 | 69.5 |
| Most full collections of a node | 1,081 | 33 |

- **The late rows** were all of the six scattered `transient_alert` queries, at two result times 4.5 and 5 s after healing. They were at most 0.51 s late, and cross the WAN at each of eight stages.
  Event loops then waited for a core for about 60% of the time, and the heads computed 45% more rows than when healthy, for revisions. No single hop was identified.
- **The correction** was [limited by the cores](../where-the-time-goes.md). Of about 1,000 core-seconds beyond the healthy rate, idle nodes that ran jobs took 370, and the nodes with an ingest partition 460.
  Reading the logs for repeated work found [N2580](N2580-jobs-on-nodes-with-live-work.md), and 175 switches to a relay between healthy nodes, which suggested the cause of [N842](N842-lane-trees-in-an-overload.md).
- **Test.** Those of the single fixes. No deterministic test shows the collapse itself, since the simulation has no garbage collector.

## Later runs

| Run | Late rows | Worst latency, s | Correction, s |
|---|---|---|---|
| 10 minutes at 5215d498, seed 814263 | 396 | 4.0 | 68.6 |
| 10 minutes at a600b865, seed 470913 | 29,393 | 7.4 | 72.9 |
| 10 minutes at 88bfb5d1, seed 550917 | 136,885 | 96.7 | 102.3 |
| 60 s on 36 nodes at 372e2dc0, seeds 64540, 64630 and 64262 | 45, 0, 216 | 2.1, 2.0, 4.3 | 12.7, 15.5, 15.8 |
| The same at 1f11ced5, which has the fix of N2925, seeds 82178, 82085 and 82217 | 0, 0, 0 | 2.7, 2.0, 2.0 | 16.9, 11.0, 11.8 |

In the run at 5215d498, 378 late rows were of `site_cluster`, due up to 26 s after healing, and 18 of `transient_alert`. Another cluster used four cores until 12 s after healing, so the run cannot be compared with the former one.
In the run at a600b865, 29,374 late rows were due within 15 s of healing, in all families, and 521 rows were inexact. The most full collections of a node were 53. Event loops stalled 425 times in the ten seconds from 3 s after healing.
They also stalled for up to 0.7 s a minute before healing, and again in its last 5 s, while the nodes used 10 to 13 cores. That suggests a busy host, which took half of the cores' time 15 minutes later, but the wait was not recorded during the run.
In the run at 88bfb5d1, the record was exact, 136,871 late rows were due after healing, and 1,874 rows were inexact. Steal time was sampled every 10 s: it was 37, 9, 11 and 23% of all 32 cores from healing on,
and at most 13% later. The worst latency is that of a row which arrived only with its correction. The node logs were not kept, so the run does not tell a regression since a600b865 from the effect of its host.
The short runs did not alternate, and the earlier ones waited longer for their host. So they do not prove a gain.

With `--query-regions r01,r07`, three short storms at c65bcb69 had 8, 0 and 0 late rows, 10, 0 and 0 inexact ones, and corrections of 20 to 26 s. At 0589e9ef, seed 83647 had none, and 23.0 s.
Two other runs exceeded a timeout of 260 s on a contended host, and left no output. So a fault of the product is not ruled out for them.

## Is the run at a600b865 a regression?

Alternating runs of `bench skywatch --scenario storm --fault-duration 90s --retention 2m --seed 559301`, on 300 nodes and a machine that ran nothing else. All passed the gate. They show no regression,
but their backlog is a seventh of that of the long storm.

| Commit | Late rows | Inexact rows | Worst latency, s | Correction, s | Wait for the host, s |
|---|---|---|---|---|---|
| 5215d498 | 340; 36; 84 | 18; 0; 8 | 2.8; 3.7; 2.9 | 26.3; 31.5; 19.0 | 52; 4; 3 |
| 23706e00, with the runtime of a600b865 | 16; 148; 4 | 8; 0; 0 | 3.3; 4.2; 2.7 | 33.7; 27.0; 21.6 | 20; 3; 3 |
