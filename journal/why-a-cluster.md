# Why a cluster

The load fits one machine: a hand-written loop needs about 10 ns per tuple per query. The sites are in 12 regions and must
get answers on both sides of a split, and that needs replicas in several regions.

## What building it showed

The estimate held for the operators: all 200 queries take 0.75 core in one thread (`lab.operator.QueryBenchmark`). The
cluster of 36 processes on one machine takes over ten times that for two replicas. With the rate near zero, its event
loops still took 9 cores before wake-ups were coalesced, so the cost is per boundary and per message, not per tuple. See
[cold-start-and-overload.md](cold-start-and-overload.md).
