# N2702: `LAG` with bounded keys fails at half of its quota

Status: fixed

- **Found by** the tester of the heap budget, a model. 11,000 keys with values of 1,600 bytes need 19 MiB, and failed at a quota of 30 MiB. 322e186d has it too.
- **Cause.** `SortedPartitions` frees superseded rows only at twice the needed count, and the quotas of the lane and of the node count them. The fixer found the same in `RANGE`, `THROTTLE`, interval joins and temporal joins.
- **Fix.** Once the lane or the node is at three quarters of its quota, a step first frees the expired rows if they exceed a sixteenth of the state. A large copy takes the slot of large steps.
- **Not chosen.** Leaving expired rows out of the count would leave them in the heap. A lower threshold at all times would slow every large state.
- **Tried, and not kept.** A fork of `RANGE` omitted its expired rows even far from a quota. The smaller states and checkpoints changed the schedule of seed 114 in `OverloadKnownIssuesTest`, which then met N460. The fix does not need it.
- **Cost.** Near a quota, a needed row is copied up to 16 times per new row, and joins and `THROTTLE` pass over their state at each step. Other nodes pay nothing. A query can still fail at 15/16 of its quota.
- **Not changed.** Sessions are rebuilt once per gap, and a top-N keeps up to twice its rows as candidates. Neither was seen to fail a query.
- **Tests.** `ExpiredStateTest`, `SharedHeapTest.supersededRowsOfManyQueriesFailNone`.
