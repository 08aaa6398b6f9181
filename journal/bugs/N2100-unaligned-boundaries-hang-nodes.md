# N2100: 3,000 streams with boundaries of their own hang the cluster

Status: fixed for 8,500 segments per second in one region; open for the recovery from an overload at 12,000

- **Found by** the stress tester, a model.
- **Symptom.** Each stream sent one row per second, and ended its segments at its own phase. Event loops stalled for 8 to 20 s at a time, and 1 of 10 rounds was acknowledged after 43 s.
- **Cause.** The input keeps streams with equal spans as one group, and passed over all groups or all buffered blocks for each segment. A head did the same with the runs of its overdue input, and a late loop made more input overdue.
- **Fix.** `GroupIndex` finds the groups of a few streams, for `StreamSpanSet` and `InputSession`. `InputBuffer` inserts and removes a block by binary search, and restores the overlaps of all removed blocks in one pass. A head unites its oldest overdue runs beyond 128, so a lane may read more than it must.
- **Figures.** Three nodes of 256 MiB and 10 queries on 4 shared cores, one run each.

  | Load | `GroupIndex` and the limit of runs | With the change of `InputBuffer` |
  |---|---|---|
  | 3,000 streams for 10 s | Stable after 11 s | Not run |
  | 25 s, with 1,500 of them silent for 23 s | Stable after 66 s | Stable after 40 s |
  | 30,000 streams, 2 GiB | Not run | No round acknowledged in 60 s |

- **Second fix.** Members [publish such streams on a grid](../independent-boundaries.md), and sets of streams store only their range of words.
- **Remaining.** 600 sites of 50 streams send 12,000 segments per second to a region that has just started. On 5 shared cores, the cold start overloads both loops, and they do not recover within 80 s.
  200 such sites recover within 30 s. While the loops are behind, sources send their newest segments first, so each site has holes of its own and shares no group.
  The backup then stores each segment twice, as an offer and in a block, and members read the rows from the log instead of the cache. No part exceeds 15% of a loop. This was not run on idle cores.
- **Tests.** `UnalignedStreamsTest` bounds the time and the memory. `InputBufferTest.gapsAndPartsOfManyGroupsEqualThoseOfTheModel` checks the index. No test is expected to fail, since the remainder depends on real CPU time.
