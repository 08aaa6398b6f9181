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

Load counts feeds, not rows, since the planner has no statistics and messages cost more than rows. With 200 queries on 36
or 300 nodes, every node is used and the estimated loads differ by at most two fragments that read all regions.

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
