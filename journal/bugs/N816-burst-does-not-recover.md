# N816: a region does not recover from a burst

Status: open.

**Found** on two nodes of 2 GiB with 161 queries and 4 shared cores, which hold 350,000 rows/s. 100 s after 15 s at 800,000 rows/s, the stable lag was 108 s and growing.
Both event loops were saturated, the sources' unacknowledged segments grew by 80 a second, and the heap after collections rose from 70 MB to 1.5 GB, with 30 MB of state.

**Leads.**

- A quarter of the loop was in `ProvenanceLog.recordStep`. What holds the heap was not traced.
- A poll reads at most 256 KiB of a source's connection, so a loop with long turns limits live input, which then ages into backlog.
- The commit window grows by a quarter per commit from 8 KiB, and its queuing delay includes up to 100 ms of waiting for a busy loop.

**Tried, and not kept.** A read limit of 8 MiB shared by the sources, together with subtracting those 100 ms. 45 s after the burst, the median latency of live rows was 166 ms instead of 6.4 s,
but the backlog still grew. These are single runs of different commits under different outside load, so the gain is not established.

**Test.** None.
