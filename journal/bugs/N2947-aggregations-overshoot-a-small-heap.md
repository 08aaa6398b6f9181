# N2947: aggregations beyond their quota can end a node of 96 MiB

Status: open

- **Found by** the tester of the heap budget, a model, and reproduced by the fixer: one of six nodes exited in each of two runs, with 18 backfilling queries, several aggregations that exceed their quota, and node faults. It has not been seen at 256 MiB. No stable row was wrong in the second run.
- **Cause.** The heap dump has 80 MiB. Two aggregation tables take about 37 MiB, at a quota of 11.3 MiB each: one in the scan of a lane, and one that only a running step refers to. A table doubles its arrays before the quota is checked, and such steps do not take the slot of large steps. The third of the heap that the budget leaves for those copies is mostly taken by the node's own 20 MiB.
- **Fix.** Not attempted. A table would have to reserve its growth before it allocates, and the budget's capacity should leave the node's own objects a fixed size.
- **Test.** `StateEstimateTest.aggregationFailsBeforeItAllocatesBeyondItsQuota` is expected to fail. It shows the allocation, and not the exit.
