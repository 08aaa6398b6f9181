# One read for the jobs of all owners

## Problem

Each owner's jobs read the whole log: about eight passes and 19 GB for a backlog of 11.5 GB. A machine sends about 350 MB/s, so the largest region's member needed over 7 s for its 2.5 GB.

## Options

| Option | Verdict |
|---|---|
| A cache of input blocks on the worker | Not built. It would serve late owners too, but needs 330 MB per worker, and is shared state. |
| Classes of selective and dense tasks | Not built. No owner knows its selectivity before its first jobs, which are most of the backlog. A merged read is never larger than the log. |
| One read per cell of 10 s, for the jobs that arrive together | Chosen. An owner whose jobs grow longer for sparse input leaves the cells by itself. |
| Rendezvous hashing of the cell | Replaced by rotation, which gives each of 24 workers 2 or 3 of 60 cells. |
| Waiting for 250 ms | 500 ms. An owner at 250 ms that first has to connect arrives 625 ms after a near one. |
| 24 jobs per owner | 64 while they are shared. With 24, each owner would start its next cell when its own results allow, and miss the others. |

The wait lies on the critical path of a short correction, so a backlog under 90 s, its last 20 s, a single region and a single owner do without.

## Measurements

In `ScaledStorm` with three owners, 53 of the 66 cells' jobs had all three. With unlimited machines that gains nothing: 8.6 s before, and 9.5 s with the wait and a larger budget for results.
The gain is in the bytes and CPU time of the members, which that simulation does not limit.

## Tests

`SharedReplayReadTest` draws the queries of three owners, injects a fault at the first shared step, and compares every record with that of a run without faults.
