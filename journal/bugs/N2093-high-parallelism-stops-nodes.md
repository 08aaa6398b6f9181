# N2093: one accepted query with a high parallelism stops most nodes

Status: the exits are fixed; the CPU time is open

- **Found by** the stress tester, a model.
- **Symptom.** Two keyed aggregations with `parallelism = 256` made four of six nodes exit within a minute, out of descriptors, and again after each restart.
- **Cause.** Each pair of a producing and a consuming partition has a feed with files, a session and buffers at both ends. Nothing counted them.
- **Fix.** `FeedLimit` refuses a new query or version if a node would then have over 2,048 feeds between stages, over all running queries.
- **Cost.** Such statements fail. Two partitioned stages with two replicas on six nodes allow a `parallelism` of 44.
- **Remaining.** With `parallelism = 44` on six nodes and four shared cores, no node exited in 70 s, but an unrelated query was still behind 90 s later. The limit bounds descriptors, not CPU time.
  The limit applies to the placement at creation. Replicas that move later, and queries of an earlier release, can exceed it. A node that runs out of descriptors for another reason still exits.
  Each pair of partitions has a feed, so four times the partitions add 8.8 times the file operations and 5.8 times the traffic. A fix needs one feed per pair of nodes. A lower limit would refuse queries that run.
- **Tests.** `FeedLimitTest`. `ParallelismCostTest` is expected to fail; it shows the growth, not the delay. In the overload simulation, a `parallelism` of 12 beside a load of 30% made no other query late.
