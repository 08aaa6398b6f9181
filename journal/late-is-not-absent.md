# Late input is waited for

## Problem

After 30 s of a pause or of one core, a cluster at 70% utilization never recovered. Stages took 4,000 to 5,000 revision steps a second
([counters](confirmation.md#results)). A producer that was only short of CPU missed its consumer's deadline, so the consumer went on without it,
revised when the input came, and each revision was a change for the next stage.

## Options

| Option | Verdict |
|---|---|
| Wait for every producer that is reachable | A site that sends 4 s blocks, or whose clock is behind, is reachable too, and would delay all others. |
| A send-time watermark on every feed, against which deadlines count | Exact, but an idle producer must then send it, which is a message per feed and heartbeat. It fits a stream per group. |
| The producer says that it is busy | Chosen. It costs nothing when healthy, and without the message a consumer behaves as before. |

Waiting is bounded. A busy producer that is more than 4 s behind its deadline skips to the live edge, and the gap is absent input.

## The changes, and what each gave

Real runs are `overload.py` on 12 nodes with 4 cores of an 8-core virtual machine, one run per cell. The machines differed by a factor of two, so
the utilization is given. "No" means not stable 100 s after the trigger. Each row includes those above it.

| Change | All nodes paused | All nodes on one core | In simulation |
|---|---|---|---|
| Before | No (70%) | No (79%) | 9 of 16 seeds failed, 1 never recovered |
| Busy producers, no hedge for lag, revision at the span's deadline, a separate program for background steps | 60 s (94%); no (80%); no (87%); once two nodes ran out of heap (42%) | No (72%) | All 16 within the bound; 8 exceeded the WAN budget |
| An unchanged list of missing input is sent once | | | WAN in a disk stall from 1.31-1.40 to 1.07-1.15 times the healthy rate |
| Revisions by send time and never while busy; a tick of 100 ms; polls only when output pauses | 80 s (68%), 70 s (65%) | No (69%, 71%) | Revisions of one span from up to 13 to at most 4 |
| Scans read the same spans; a late lane skips; the standby chain does not fetch | 65 s (71%), 60 s (68%) | No (68%, 75%) | Recovery time 0 to 8% shorter |
| [Replay yields](replay-gate.md); confirmation without reading rows; the [failure detector](failure-detector.md) | 65 s (68%) | **45 s** (74%), **70 s** (72%) | |

The bound at 70% is 96 s for the pause, and about 65 s for one core. Revisions are now 2 to 4% of the stages' rows during a recovery.

## Findings

- **A background step blocked its own fragment's live lane**, because the lanes shared one compiled program. Under saturation a low-priority step takes
  seconds. The stable lane now copies its state into a second program before it runs in the background.
- **Late scans each copied their input.** A late lane's step ends at a quarter of its lag, so each scan chose another span and missed the cache of
  concatenated rows. Reading took 61 of 400 samples a second, against 9 when healthy. With aligned spans it takes 20.
- **The commit window was a wrong guess.** With a minimum of 1 MiB instead of 8 KiB, the backlog committed no sooner.
- **Electing no replica to redo output that only awaits confirmation** would save about 100 copies of state after a disk stall. With small spools it made 14 more of 3,200 seeds
  miss the correction bound, so it was reverted.
- **A version beyond a fence looked complete**, although it lacked the sites that had just been added, and replaced one that had them. It now names unknown streams as absent.
- **A recovery has no single bottleneck.** Of 4 cores, live work took 2.7, replay 0.45, more garbage collection 0.35, and polls, confirmations and spool writes 0.15 each.
- **A new member answered that rows were trimmed when it had not copied them yet.** With all members new, a query was recomputed with a gap (seed 1849 at
  that commit). A refusal now says whether it is final.

## Not met

The budget of three computations per span fails in about a third of the overload seeds. A stage revises once for each revision of each upstream
replica, and a fetch that a slow connection interrupts is computed again. Input that has missed the bound is still revised for up to three deadlines.
Dropping it would meet the budget more often, but a row that is 0.2 s late would then wait for the correction, and the worst latency matters more.

## Deleted

`LagProbe` and the hedge for lag, the reconnect stagger, `HealingWait`, `RevisionPacer`, the 8 s timeout before backlog was revised with all input
present, and the rule that gave a busy fragment's background work every fifth step.
