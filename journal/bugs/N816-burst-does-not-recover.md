# N816: a region does not recover from a burst

Status: the backlog now drains, and the region recovers. It is open because that takes far longer than the correction bound.

**Found** on two nodes of 2 GiB with 161 queries and 4 shared cores, which hold 350,000 rows/s. 100 s after 15 s at 800,000 rows/s, the stable lag was 108 s and growing.
Both event loops were saturated, the sources' unacknowledged segments grew by 80 a second, and the heap after collections rose from 70 MB to 1.5 GB, with 30 MB of state.

**Leads.**

- A quarter of the loop was in `ProvenanceLog.recordStep`. What holds the heap was not traced.
- A poll reads at most 256 KiB of a source's connection, so a loop with long turns limits live input, which then ages into backlog.
- The commit window grows by a quarter per commit from 8 KiB, and its queuing delay includes up to 100 ms of waiting for a busy loop.

**Tried, and not kept.** A read limit of 8 MiB shared by the sources, together with subtracting those 100 ms. 45 s after the burst, the median latency of live rows was 166 ms instead of 6.4 s,
but the backlog still grew. These are single runs of different commits under different outside load, so the gain is not established.

**Causes.** The burst leaves a hole in the input, the hole keeps the loops saturated with tentative work, and saturated loops committed no faster than the steady rate. Four limits were per turn or per commit:

| Limit | Change | Gain by itself | Test |
|---|---|---|---|
| A round of syncs also waited for each chunk that was sealed during it | `GroupSync.limitRound` | A source's backlog of 30 s, with tasks of up to 36 ms: 78 to 12 s. The test's chunks have 16 KiB; real ones rarely extend a round more than once | `commitsTheBacklogOfASourceWhileAllLoopsAreSaturated` |
| The commit window grew from 8 KiB by a quarter per commit | Live bytes count towards its growth | 12 to 8 s. With tasks of up to 156 ms, from over 100 s to 28 s, and 29 to 37 s on four seeds of a later build | The same |
| A poll read 256 KiB of a source | The primary's sources share 16 MiB | Not measured by itself | `primaryReadsAWholeCreditPerPollOnlyFromAFewSources` checks only the limit |
| A current backup got 4 MiB per round trip, which was about 17 MB/s | It gets blocks on stripes once 8 MiB are unsent | The last acknowledgement of a burst: 6.1 to 0.7 s after its end | `stripesABurstThatExceedsTheCreditOfTheStream` |

`bench skywatch --scenario burst --regions 1 --nodes-per-region 2 --heap 2g --rate 350000 --burst-rate 1500000`, one run each, with a profiler. The builds also differ in other changes.

| Build | Backlog acknowledged after the burst | Correction |
|---|---|---|
| The first three changes, with the read limit also on backups | 35 s | No subscription was stable after 60 s, when the load ended |
| All four | 20 s | 73 s, under load |

The first setup, on 4 shared cores, has not been repeated on an undisturbed machine. Full collections still left 350 to 450 MB, which was not traced.

**Also tried, and not kept.**

- Admitting backlog for a quarter of the loop's time, as `PacedTask` does for a transfer. It delayed live rows at a slow home member by 850 ms, because the window does not see a backup's busy loop.
- The least queuing delay since the last acknowledgement, instead of the last one. It changed no simulated time.

## What remains

The first setup no longer falls behind at 800,000 rows/s. At 1,600,000 it does, and a trace found a further limit of the commit, [N2581](N2581-stale-queue-delay-closes-the-commit-window.md). These are one to three runs on 4 cores of a busy machine.

| After the burst | Without that fix | With it |
|---|---|---|
| Backlog acknowledged, s | 40 to 45 | 15, 20 |
| Median latency under 3 s again, s | 30 | 25 |
| Of 161 subscriptions, stable after 80 s | 23 | 1 |

- **The correction is limited by the cores.** Both replicas run tentative lanes, and the jobs then computed about twice the live rate. The burst is 68 s of that rate, so the [sizing rule](../../docs/guarantees.md#3-correction) gives about 90 s.
- **Live rows are late for about 25 s,** because a lane reads its late input in order until it has been 15 s behind for 15 s.
- **In both runs with the fix, the output of some subscription fell 57 to 79 s behind,** against at most 26 s without it. A trace showed [N2921](N2921-paused-tree-never-ends.md) and [N2922](N2922-fork-postpones-a-skip.md).
- **With those fixes, the worst staged query was still 63 s behind before it resumed,** in one run. That matches the rule that a chain which was [short of CPU](../../docs/lane-protocol.md#a-shortage-of-cpu) gets no tree until its backlog has 60 s. That run had no trace.
  A lower `MAX_AWAITED_BACKLOG` has not been tried. It would start trees on saturated cores, so only alternating runs of real nodes on idle cores can judge it.
- **A query with a lookback over two minutes, or with several stages, can still stop its live output** for a correction that [does not gain on it](../long-lookbacks.md). Over a burst none does.
- **Queries with a lookback of some seconds are late until the backlog has committed.** Their lanes skip, but the saturated loop runs the warm-up at a fifth of real time. A profile of it had no large single cost.

**Test.** `OverloadLatenessTest.liveOutputMeetsItsBoundAfterABurst`, which is expected to fail.
