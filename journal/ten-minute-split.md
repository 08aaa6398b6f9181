# Ten-minute splits

## On 300 nodes

`bench skywatch --scenario region-split --retention 2m --seed 9203` on 68a8a70, on one 32-thread machine, beside builds and tests at a
lower priority. It failed, and has no gate and no latency figure.

| Load time | Nodes' CPU, cores | WAN, MB/s | State |
|---|---|---|---|
| 20 to 70 s, healthy | 14 to 15 | 100 | All stable |
| 70 to 211 s, split | 16 to 17 | 84 | Steady. Only the cut-off region's segments are unacknowledged. |
| 211 to 253 s | 22 | 52 to 66 | Hardly any segment is acknowledged in any region. |
| 253 to 670 s | 25 to 27 | 135 to 194 | Commits have resumed, but the backlog grows, and almost no subscription is stable. |
| After healing at 670 s | | | Not recovered when the disk filled, about 3 minutes later. |

### The trigger

It is not known. No node logged anything in the minute before; then event loops in all regions began to stall for 200 to 370 ms. At about
that time, other work deleted many files on the same disk, and the page cache was near to using all free memory. A stall of fsync on the
one shared disk would fit the missing acknowledgements, but fsync time was not recorded.

### The defect

Whatever the trigger, the overload sustained itself for 7 minutes. WAN traffic doubled, which suggests hedged subscriptions and copies
for new ingest members, and the machine had no core to spare for them. The [feedback loops](overload-recovery.md) were fixed on 36
nodes, where the healthy load leaves about 20 threads idle. Wrong guess: that this would carry over to 300.

The disk use grew by about 100 MB/s during the overload, and was 57 GB at healing.

### Next

- Record fsync time and memory pressure in the benchmark, and add a fault that stalls every disk for 30 s.
- Limit hedges and replica-set changes when all members are slow, since neither can help then.

## On 36 nodes

`--nodes-per-region 3 --retention 2m --seed 867281` at b32f381, twice.

**The first run collapsed** 90 s into the split, and was stopped 2 minutes later. Seconds before, other work had begun to copy and read 770 MB on the
same machine. Event loops stalled for 200 to 500 ms in every region, and full collections rose from 6 to 300 in 10 s. The nodes went from 11 to 25 cores,
the WAN from 85 to 260 MB/s, and the unacknowledged segments of the connected regions kept growing. So 20 idle threads do not protect against a short
disturbance, and [confirmation](confirmation.md) alone does not end an overload during a split.

The second run had the same seed and an idle machine, and [passed the gate](../docs/performance.md) with no late row.

| Seconds after healing | Nodes' CPU, cores | WAN, MB/s | State |
|---|---|---|---|
| 0 to 25 | 23 | 240 to 440 | The backlog of 60,000 segments commits. |
| 25 to 85 | 22 | 210 to 360 | Stages redo it. No subscription that reads the region is stable yet. |
| 85 to 129 | 22, falling to 10 | 270, falling to 100 | Subscriptions become stable, `transient_alert` last. |

The correction used about 1,500 core-seconds beyond the live load. By the guarantees' formula, one region's 10 minutes cost 360, or 15 s on 24 cores. So most of
it is work other than one redo; it was not profiled. Six subscriptions that read nothing from the region were last tentative 281 s into the split. A light
scan of the source tree ran at that moment, which may be the cause. No node logged a stall then.
