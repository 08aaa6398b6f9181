# A scan runs at one member

## Problem

A consumer read a scan from one ingest member, and added others when that one was silent or *behind*. Each added member started about 100
scans cold, so lateness doubled the scans: 125 to 138 million rows a second in a collapse, against 70 million.

## Options

Both were built. The first is on main from 97f2f82 to 725003e.

| | Two members always run it | One runs it; another starts only if it fails or lacks input |
|---|---|---|
| Healthy CPU, 300 nodes on 32 cores | 17.8 cores | 14.4 before any of these changes |
| Healthy CPU, 12 nodes at 70,000 rows/s, three machines | 4.2, 3.4, 2.9 cores | 3.9, 3.0, 2.6 |
| Late rows in a 40 s storm, the same machines | 1,693; 90,137; 0 | 282; 54,624; 609 |
| Its correction | 27, 30, 12 s | 14, 23, 14 s |
| Stable after 30 s on one core | 45 s (74% utilization), 70 s (72%) | 15 s (62%), 40 s (66%), at higher rates |
| Late seeds among the same 1,000 | 19 | 14 |
| Failover | A subscription | A subscription and 2.5 s of history |
| The chains' digests compare two executions of a scan | Yes | No |

The design asked for the first, and the second is chosen. The members' event loops are the busiest of the cluster, and running everything twice doubled
them. That is the cost of the overload which the design wanted to avoid, paid all the time. Failover was no later in the soak.
With followers, which would spread the scans over idle nodes, the first may win again.

## A log of scan output

Not built. A 10-minute storm would write 22 GB per replica, and a split already peaks at 59 GB of disk. It would save the recomputation of scans, which took 9% of the CPU in
a recovery, but the spool writes of the same rows took 6 to 8%. What a log would also give is one computation for all consumer partitions. A cache of 1/32 of the heap
does that (`RecomputedBuckets`).

## What went wrong

While no member could deliver, only the first was active, and only active ones were fetched from. A member that had refused once was then never asked
again, which stalls for good. A review found it; 5,000 seeds had not (`StandbyFetchTest`).
