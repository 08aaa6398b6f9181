# N2947: aggregations beyond their quota can end a node of 96 MiB

Status: fixed

- **Found by** the tester of the heap budget, a model, and reproduced by the fixer: one of six nodes exited in each of two runs, with 18 backfilling queries, several aggregations that exceed their quota, and node faults. It has not been seen at 256 MiB. No stable row was wrong in the second run.
- **Cause.** The heap dump has 80 MiB. Two aggregation tables take about 37 MiB, at a quota of 11.3 MiB each: one in the scan of a lane, and one that only a running step refers to. A table doubles its arrays before the quota is checked, and such steps do not take the slot of large steps. The third of the heap that the budget leaves for those copies is mostly taken by the node's own 20 MiB.
- **Further causes,** from heap dumps of nodes of 64 MiB. `SESSION` aggregates and `THROTTLE` double or rebuild their tables too. `THROTTLE` and `OVER` did so without the slot of large steps.
  And stable state of 3/8 of the heap, with the copies of one large step and one checkpoint, does not fit beside 20 MiB.
- **Fix.** The table of a window or `GROUP BY`, and that of a `DISTINCT` aggregate, computes the least that a doubling adds, and fails before it if that exceeds the quota. So a table that fits is never refused.
  A step that can double or rebuild a large table of another operator takes the slot of large steps. A heap of under 170 MiB derives its quotas from a size that leaves the node 20 MiB.
- **Cost.** Quotas are 23% lower at 64 MiB, 11% at 96 MiB and 5% at 128 MiB.
- **Not changed.** The tables of `SESSION` still double before they are measured, one step at a time, because the same step may close sessions and free them.

Three nodes, 750,000 distinct keys, and queries that all exceed their quota, on a busy machine. "Mixed" adds three `SESSION` and three `THROTTLE` queries. The sizes are the most that a full collection left.

| Case | Before | The checks of the tables | With the lower quotas |
|---|---|---|---|
| 64 MiB, 6 to 18 aggregations | 1 of 4 runs exited; 45 to 55 MiB | 0 of 6; 37 to 47 MiB | |
| 96 MiB, 18 aggregations | 48 to 69 MiB | 39 to 45 MiB | |
| 64 MiB, mixed | | 2 of 2 runs exited | 0 of 4; 36 to 48 MiB |
| 96 MiB, mixed, 10 aggregations | 72 to 79 MiB | 73 to 83 MiB | 53 to 62 MiB |

- **Tests.** `TableResizeTest`, which replaces the expected failure, and `CapacitiesTest`, which checks only the arithmetic. The exit at 96 MiB was not reproduced again before the fix.
