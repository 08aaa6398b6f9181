# N842: lane trees exceed the budgets of an overload

Status: open for the WAN traffic. The recovery time and the heap are [fixed](../late-tentative-work.md). It was a regression of [lane trees](../lane-trees.md).

- **Found by** `OverloadSimulationTest`.
- **Symptom.** Six of 18 schedules send 1.34 to 1.44 times the healthy WAN bytes per row, against 1.3. Seed 9 recovers in 42.9 s at 70% load, against 40.6 s. At 90% it does not within 386 s, and a heap grows by 2,271 KiB, against 2,048.
  Seed 4 shows N460 and N461 again. The absolute traffic was not compared with that of 8c515bd9.
- **Cause.** Read, not measured: where both replicas of a stage run one tree, each consumer gets every event twice, beside the stable output. While the CPU is short, a tree also takes time from the stable lanes
  until the head finds the correction diverging, which takes 9 s or more.
- **Fix.** The journal entry lists two failed attempts. Taking a tree's events from one replica has not been tried.
- **What remains.** `soak 114 1 --overload 70 --triggers COLD_START` sends 1.4 times the healthy bytes. See below.
- **Test.** `OverloadSimulationTest` requires every budget of its seeds. `OverloadKnownIssuesTest.wanTrafficStaysWithinItsBudgetInACpuShortage` runs seed 114 and is expected to fail.

## Traced

In seeds 4, 8 and 9 at 70%, tentative steps take 85 to 110% of the healthy CPU time for the first 30 s after the trigger, and stable steps 10 to 45%. The head's scans are on time,
and the later stages are not. Single runs, in seconds until recovery:

| Variant | Seed 4 | 7 | 8 | 9 |
|---|---|---|---|---|
| Bound | 53.7 | 42.7 | 77.0 | 40.1 |
| Trees with a bounded lookback never pause | 71.9 | 40.8 | Over 154 | 78.0 |
| The same, but they pause once the head's lateness exceeds its lead over the stable lane | 71.9 | 28.6 | Over 154 | Over 80 |
| Trees pause when the correction diverges, and a stage does not slow its replay beside an overdue tree | 44.4 | Not run | 125.2 | 41.7 |
| In the code: trees pause when the correction diverges. A later build, with another schedule. | 30.1 | Not run | Not run | Over 82 |

A change of schedule alone moves a seed by a factor of two, so the table ranks nothing. The second needs the last stage's lateness, which `Demand` does not carry. The third was not measured in a real storm, where the slower replay protects live rows.

## The bytes by sender

A count of the WAN bytes in seed 118, during its CPU shortage, had two causes. Neither was the trees.

| Cause | kB/s, against 172 when healthy | Fix |
|---|---|---|
| A node that was behind in reading probed its standby tunnels, and each probe fetched all unacknowledged frames | 49, with the relays' forwarding | A probe fetches nothing while either end is behind in reading. |
| Commits are late, so readers search: spare members announce spans and progress, and substitutes push rows | 39 | None. Without those reports, a member that is left behind would not be found. |

With the fix, seed 118 went from 1.47 to 1.25 times the healthy bytes. In a real partial split, a node that is behind in reading gets the lost frames one relayed round trip later.
The tests are `PathSwitchTest.dialerThatIsBehindInReadingGetsNoCopiesThroughARelay` and `OverloadSimulationTest.slowNodesGetNoCopiesOfTheirFramesThroughRelays`.

## Seed 114 by message type

| Messages | Bytes during the cold start, relative to the healthy rate | Share of the healthy bytes |
|---|---|---|
| Live spans, with or without rows | 2.9 | 7% |
| Progress of members | 4.8 | 2% |
| Offers of lanes | 2.5 | 4% |

A search of two members instead of all, whenever the sources still reach the main member, lowered the first two by a tenth. The total went from 1.39 to 1.45 in seed 114, and from 1.25 to 1.17 in seed 115.
That is within the effect of the schedule, so it was not kept. Unrelated commits also move both seeds into and out of [N461](N461-stalled-in-an-overload.md), and seed 115 across this budget.

Of the seeds 116 to 125 with `COLD_START`, six fail some check, both at 811f8c43 and at 8e859d7e. At the latter, 118, 121 and 125 fail only this budget, with 1.55, 1.68 and 1.44. At the former they had 1.31, 1.52 and 1.43.
