# The first ten-minute split on 300 nodes

`bench skywatch --scenario region-split --retention 2m --seed 9203` on 68a8a70, on one 32-thread machine, beside builds and tests at a
lower priority. It failed, and has no gate and no latency figure.

| Load time | Nodes' CPU, cores | WAN, MB/s | State |
|---|---|---|---|
| 20 to 70 s, healthy | 14 to 15 | 100 | All stable |
| 70 to 211 s, split | 16 to 17 | 84 | Steady. Only the cut-off region's segments are unacknowledged. |
| 211 to 253 s | 22 | 52 to 66 | Hardly any segment is acknowledged in any region. |
| 253 to 670 s | 25 to 27 | 135 to 194 | Commits have resumed, but the backlog grows, and almost no subscription is stable. |
| After healing at 670 s | | | Not recovered when the disk filled, about 3 minutes later. |

## The trigger

It is not known. No node logged anything in the minute before; then event loops in all regions began to stall for 200 to 370 ms. At about
that time, other work deleted many files on the same disk, and the page cache was near to using all free memory. A stall of fsync on the
one shared disk would fit the missing acknowledgements, but fsync time was not recorded.

## The defect

Whatever the trigger, the overload sustained itself for 7 minutes. WAN traffic doubled, which suggests hedged subscriptions and copies
for new ingest members, and the machine had no core to spare for them. The [feedback loops](overload-recovery.md) were fixed on 36
nodes, where the healthy load leaves about 20 threads idle. Wrong guess: that this would carry over to 300.

The disk use grew by about 100 MB/s during the overload, and was 57 GB at healing.

## Next

- Record fsync time and memory pressure in the benchmark, and add a fault that stalls every disk for 30 s.
- Limit hedges and replica-set changes when all members are slow, since neither can help then.
