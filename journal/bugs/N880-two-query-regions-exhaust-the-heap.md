# N880: all queries on three nodes per chain do not recover from a storm

Status: no longer occurs, since the [recovered fixes](../recovered-work.md) and those of N2080 and N2081. The runs do not separate their gains.

**Found** by `bench skywatch --scenario storm --nodes-per-region 3 --query-regions r01,r07 --fault-duration 60s`, at the full load with 256 MiB per node.
Each of the six nodes has 120 to 140 fragments, and four are home members too. The figures are single runs on 22 shared cores.

| Split | During it | After healing |
|---|---|---|
| 20 s | No late row | 3,981 late rows, most of them 28 s after healing; 136 of 420 subscriptions not stable after 25 s |
| 60 s | No late row | 391,000 late or missing rows; 368 not stable after 60 s, and 136 a minute after the load had ended |
| 45 s, once waiting steps released their rows | No late row | Gate passed; corrected after 75 s, when the load had ended. 3,400 late rows in the first 32 s, and 71,000 after heap dumps had then paused two nodes |

**Cause.** The two nodes with 12 `beam_health` heads reach 190 to 220 MB of live data, where the old generation has 184, and then spend 70% of their time in full collections.
A correction holds the state twice, and `LaneMemory` admits 105 MB for it. Heap dumps 9 s after healing had about 80 MB of other data.
Abandoned and yielding steps kept their rows. Without those, the last run peaked at 178 MB on these nodes; one dump had 63 MB of panes, 13 MB of feeds and 6 MB of lane events.

A trailing lane yields while its foremost lane is short of processing time, and is backlog once it is 5 s behind. On such a node, input that was 2 s late therefore stays absent
from a 60 s window until the correction.

**Check.** Three 60 s storms at c65bcb69, with `--warmup 16s`, on a machine that ran nothing else. No node had over 22 full collections or over 152 MiB after one, and none discarded a lane.

| Seed | Late rows | Inexact rows | Correction, s |
|---|---|---|---|
| 63277 | 0 | 0 | 20.4 |
| 63970 | 0 | 0 | 25.8 |
| 63959 | 8 | 10 | 23.8 |

Those rows were of two `site_cluster` subscriptions, whose bound is 1 s, and due in the first second after healing. That is [K31](K31-late-rows-after-healing.md).

**Test.** None; the simulation has no heap of this size.
