# N62: a restart with state near its quota exhausted the heap

Status: fixed

**Found** by the operations tester, a model. A `LAG` query with 52 MiB of state, on a heap of 512 MiB, ended its node at every start.

**Cause.** Only the stable lane was counted. The tentative lane and its four snapshots each copied the state, a correction copied it five more
times on its way through a checkpoint, and the first row after a restore doubled its arrays.

**Fix.** `LaneMemory` counts all lanes of a node, and refuses or discards the copies that do not fit. A fork of `ROWS` or `LAG` shares its rows until
it runs. Checkpoints are written, stored, sent and read as `ChunkedBytes`. Arrays of over 8 MiB grow by an eighth.

**Cost.** A node whose fragments hold over 7/32 of its heap may have no room for all tentative lanes, and the largest queries are then `stalled`
during a fault. A restore decodes its batches twice.

**Test.** `LaneMemoryTest.lanesOfStatesNearTheirQuotasFitTheHeap`: a node held 54 MB for 7 MB of state. It measures what stays reachable, so the
short-lived copies of a checkpoint were checked only on real processes.
