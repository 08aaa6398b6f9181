# N2100: 3,000 streams with boundaries of their own hang the cluster

Status: fixed for 3,000 such streams in one region; 30,000 still overload a node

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

- **Remaining.** A set of one stream is a `BitSet` as long as its index, and progress has one for each stream, so a tick still costs the square of the streams divided by 64. At 30,000 that saturates the loops, as does the status (N994). It needs sparse sets throughout.
- **Not chosen.** Rounding the boundaries at the member would hold back the last rows of each segment until the next one, and streams that stop would still have distinct ends.
- **Tests.** `UnalignedStreamsTest` takes 5 s of CPU, and 41 s without the fix. `InputBufferTest.gapsAndPartsOfManyGroupsEqualThoseOfTheModel` checks the index. `UnalignedStreamsTest.progressOfTensOfThousandsOfStreamsTakesLinearMemory` is expected to fail.
