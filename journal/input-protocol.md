# Rows travel to the query

## Problem

A head runs its query's scans, so the rows of every region must reach it: live and uncommitted for tentative output, and provably committed for the
record. The earlier runtime paid per query, region and tick. The protocol had to cost per node instead, within a heap of 256 MiB.
[The result](../docs/input-protocol.md) differs from its design in the points below.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Sessions | One per partition and node, with the union of the node's selections | One per distinct selection: 30 queries in 12 regions are 360 messages per tick. Not built. |
| Duplicates | Keep each session's rows, and deduplicate in the read | Dropping the second copy: if the first sender never commits, the stable lane fetches for ever. Not built. |
| A row's stream | The table's stream column, decoded only when a read takes part of a message | An added column, which costs the member a hash lookup per row. Not built. |
| Failover | Other members send progress first, and rows only where they have more | Rows from all members for each overdue stream; see below. |
| Buffer | A twelfth of the heap, and files beyond it | A quarter; see below. |

## Cost of the protocol alone

One partition with 35,000 rows/s of three integer columns, one member and one reading node in one thread, on the simulated network, with C2. Each
source sends 20 segments/s. CPU is that of both ends, the transport and the simulator, less that of a run without readers. One run after a warm-up, on a busy machine.

| Streams, sources | Boundaries | Bytes per row: rows + all else | ns per row with 1 reader | With 30 | With 30, before they shared lookups |
|---|---|---|---|---|---|
| 250, 5 | equal | 6.6 + 0.08 | 170 | 180 | 160 |
| 2,500, 50 | equal | 6.9 + 0.08 | 740 | 860 | 1,000 |
| 250, 250 | equal | 6.5 + 0.08 | 560 | 660 | 450 |
| 2,500, 50 | all different | 7.3 + 2.2 | 2,900 | 3,000 | 6,300 |
| 250, 250 | all different | 13.1 + 10.4 | 4,900 | 5,800 | 44,000 |

All cases send 45 to 46 frames/s, for any number of readers. The member's tick accounts for 10, and the others are those of the transport, with its standby relays.
Sources with different boundaries cost one message each, and work that is quadratic in their number per partition.

## What failed

The real runs had 4 regions, 8 nodes and 60,000 rows/s on 4 shared cores, unless 36 nodes are named. They were saturated, so only their counts are results.

- **A quarter of the heap, plus an eighth for decoded rows.** The old generation has 144 MB. With 170 queries in an overload, four nodes had 292 to 431 full
  collections each in 4 minutes. With an eighth, full collections on 36 nodes still left 107 to 129 MB on the busiest nodes, so it is now a twelfth.
- **Rows from every member while one is late.** An overload makes every member late. A node received 2.4 times its input for 15 s after healing. With the
  present rule, the pushed bytes stayed at the rate of the input in the part of one correction that was examined.
- **Fetching exactly the gap.** A lane 30 s behind fetched one expired block per round trip, while the next expired. It never caught up.
- **Fetching as soon as any member has committed.** Members tick at different moments, so a stable lane fetched rows that were already on their way.
- **Finding coverage by a pass over the blocks.** Its cost grew with a lane's lag, so an overload fed itself: 16% of all samples. A maintained set took 3% on 36 nodes.
- **Describing a stall from the streams at each poll.** 16% of the samples of the busiest of 36 nodes. The sites are now cached.
- **Judging the age of a live span by its origin.** In an overload members stopped pushing, just when fetches cost most. It is now the time since the member got it.
- **Loading spilled rows while a read was listing its blocks.** That could evict a block of the next partition, and the read lacked its rows. The random test had one
  partition and missed it; reading the code found it. `BufferMemoryTest` pins it.

## Open

Queries share a fetch only while their cursors are close. In the first overload, the WAN carried about 2.4 GB after the load had ended, for about 100 MB of input.
The likely cause is that each query fetched the span alone. A replay that reads each slice once for all queries would remove that. Replay jobs have done so: see [U53](bugs/U53-each-query-fetches-its-backlog.md).
