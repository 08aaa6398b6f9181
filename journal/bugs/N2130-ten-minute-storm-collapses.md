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
  Reading the logs for repeated work found [N2580](N2580-jobs-on-nodes-with-live-work.md), and 175 switches to a relay between healthy nodes, which suggested the cause of [N842](N842-lane-trees-in-an-overload.md). The storm has not run with those fixes.
- **Test.** Those of the single fixes. No deterministic test shows the collapse itself, since the simulation has no garbage collector.
