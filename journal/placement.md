# Placement and the delay budget

## Problem

Any one region's loss, and any split of the ring into halves, must leave each side a replica of every stage. An 8-stage
query needs 8 nodes per chain where a region may have 3. A query on one region must answer inside it within 1 s. The
options below were weighed on paper and checked by `QueryPlacerTest`; they have not been compared under load.

## Chains

| Option | Result |
|---|---|
| Second chain in the nearest region | The largest budget, but most half splits put both chains on one side. Used only for a regional query with a tight bound. |
| Opposite home regions, each chain spilling into its neighbours by load | A chain at the edge of a half spills across the split. If both spill into the same half, the other half has no replica of that stage. |
| Opposite regions for every stage | A consumer reads all replicas of its producer, so each side needs only one replica of each stage, not a chain that was planned as one. Chosen. |

The rules are filters in order of importance, and a filter that would leave no node is skipped. So small clusters need no
special cases. A weighted score was not built, because enough load would outweigh a safety rule. Round trips within 10%
plus 3 ms count as equal; otherwise measurement noise, not load, would choose between the two neighbours of a region.

Load counts feeds, not rows, since the planner has no statistics and messages cost more than rows. The first version
spread that load evenly over all nodes; the next section replaces it.

## Packing

A connection carries a frame per boundary, or 10 heartbeats a second, however many feeds share it. Frames took a quarter of
the CPU on 36 nodes. Spread evenly over 300 nodes, the 400 first-stage replicas would need about 4,000 connections, and each
would wake a process whose caches are cold: an idle node cost 0.009 cores, and one with four thin fragments 0.05.

| Option | Verdict |
|---|---|
| A gateway node per region that forwards all feeds | One more hop and one more failure to hedge, and the fan-out inside the region remains. Not built. |
| Charge a candidate node for the connections that it lacks, and for being idle | Chosen. No protocol changes, and queries that prefer the same ingest members gather by themselves. |

These are placements of the 200 Sky Watch queries, counted without running them:

| Nodes | Cost of a connection | Cost of an idle node in choosing a `staged` chain's region | Nodes with replicas | Scan connections | Connections between stages |
|---|---|---|---|---|---|
| 36 | 0 | | 36 | 814 | 278 |
| 36 | 3 | | 36 | 491 | 248 |
| 300 | 2 | 0 | 134 | 740 | 440 |
| 300 | 3 | 0 | 124 | 628 | 388 |
| 300 | 3 (chosen) | 96 (chosen) | 108 | 556 | 360 |

Wrong guesses:

- That the cost of connections alone would pack the chains. It used 246 nodes: chains that start on different nodes need new
  connections wherever they go, so the idle node wins. Hence the cost of using an idle node.
- That all first stages weigh the same. The 100 replicas that merge large partial aggregates went to 12 nodes, and they all
  work in the same millisecond. A pane of 1 s or more now triples the estimate. The table predates that.

## Moves by measured load

Packing by estimates needs a correction by measurement. A lane's foreground steps are timed, and the region's monitor moves
replicas with the mechanism that replaces lost ones. Redo is not counted, so a correction moves nothing. The hot replica moves
rather than its neighbours, which is one move instead of ten. The condition that it must find less than half as much other work
makes the sum of squared loads fall with each move, so replicas cannot oscillate.

A site whose rate saturates its region's scans still delays every query that reads that region, because scans run only on
the ingest members. Spreading them needs non-voting followers of the log, which were not built.

## Budget

Each hop reserves for the slowest pair of replicas, because after a fault the only path may cross between chains. On the
ring that is 178 ms per hop between opposite regions. Reserving only for a chain's own hops would let a stage wait about
1 s longer in an 8-stage query, and would break the bound exactly when a replica has failed.

Only scans need a feasibility check. Each later deadline rises by more than the path to it takes.

The first test of the budget expected 178 ms at every hop. It is 153 ms where both chains move to the next region.

## Replacing replicas

| Option | Result |
|---|---|
| The Raft leader pings every node | It holds a connection to each of 300 nodes, and must infer whether a region is cut off. |
| The first live node of each region pings its own region | A cut-off region sees no failure. Chosen. |
| Swap the replica in one step | The returning node deletes its copy, which is the last one if the survivor was erased meanwhile. |
| Add a replica, and evict the old one when the new one has caught up | Chosen. Removing the extra replica has the same condition, since by then it may hold the last copy. |

A replacement stays in the region, so the deadlines stay valid. [Lost regions](lost-regions.md) are the exception.

## Round trips measured during start-up

One start of 300 nodes refused a query with a bound of 1 s, naming 1,050 ms as the smallest. The probable cause is that the round trips
had been measured while 300 JVMs were starting. Sampling until three samples agree had not prevented it. A monitor now measures again after
1 s whenever it has corrected its record, and the launcher of a large cluster waits 60 ms per node before it returns.
The one start since then succeeded, which is too few to show that this is enough.
