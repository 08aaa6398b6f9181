# Placement by each node's capacity

## Problem

`HeadGroups` filled every node as if it had 256 MiB and one core. Each node with heads receives the union of their selections, so
WAN traffic followed the number of queries. Members and replicas could share a machine. With heaps of 5 GiB, the Serial collector
paused nodes for up to 700 ms, and a peer counts as silent after 350.

## Options for learning the capacity

| Option | Verdict |
|---|---|
| The placing node assumes that all nodes are like itself | Rejected. On mixed machines it would pack a small node until its queries fail their memory quota. |
| Each node writes its capacity to the catalog | Rejected for now. 300 writes at start-up race with the first `CREATE QUERY`, and a node cannot know how its host's cores are shared. |
| `heap_mib`, `cores` and `roles` in `cluster.yaml` | Chosen. `heap_mib` also sets the heap, so it is true. A file without them places as before. |

## Result

The real placer, with the encoded bytes of the selected rows of Sky Watch (computed, no cluster):

| Queries, nodes | Declared capacity | Head nodes | Input sessions | WAN, MB/s |
|---|---|---|---|---|
| 200 on 300 | None | 24 | 199 | 47 |
| | 1.5 GiB, 2 cores | 18 | 161 | 29 |
| 2,000 on 108 | None | 99 | 1,375 | 436 |
| | 8 GiB, 2 cores | 46 | 549 | 106 |
| | 8 GiB, 4 cores | 30 | 345 | 68; 677 at ten times the rate |

A node takes 48 similar heads per core, and at most 192, since they share one event loop. That limit is an estimate from the
cost of a step, about 30 µs at 10 steps per second; see [many-queries](many-queries.md).

## Heads and members

The plan was that no head goes to an ingest member while its region has another node. With three nodes of 256 MiB per region, the regional
heads then took the only other node of each region, and the heads that read whole tables went to the members. That is the layout that had
delayed all commits before ([head-placement](head-placement.md)). So heads that prune streams still take the members if the region has only one other node.

Roles are preferences. A hard rule would put both replicas of a query into one region when only that has `query` nodes.

## The collector

Nodes from 2 GiB on, on hosts with 4 cores, use ZGC. With 2,000 filters at 400,000 rows/s on two nodes of 3 GiB, the longest pause was under 1 ms.
ZGC has no compressed references, so the AOT cache does not apply, and it starts with a small heap because it allocates that memory at once.
