# A head's lanes under overload

## Problem

The lane rule was modelled with work that takes no time. In the overload simulation, seed 6 never recovered from a 12 s split, at 70 or 90% utilization.
The trace of its steps showed four causes. No limit of `Budget` had to change.

| Cause | Change |
|---|---|
| A trailing lane that had lacked input went on through the whole backlog beside the stable lane. With an unbounded lookback it could never be confirmed. | A trailing lane leaves committed backlog to the stable lane. |
| Trailing lanes ran at normal priority, and kept the foremost lanes of other processes on the same cores up to 18 s late. | They wait while their foremost lane is past half of its deadline. |
| A query with an unbounded lookback needed 14% of the CPU for its second lane, and 10% was spare. | `CatchUpMonitor` pauses the tentative lanes, as it did before heads. |
| A replay thread has 27% of a normal thread's weight, so replay still took CPU from late lanes. | It takes one step per deadline while its foremost lane is late. |

Seconds until recovery, one deterministic run each. Each row adds to the previous one. The first change also stopped counting rows beyond a step's end.

| Change | 70%, limit 46.5 | 90%, limit 160.8 |
|---|---|---|
| None | Never | Failed |
| Committed backlog | Never | Never |
| Trailing lanes wait | 56.2 | Never |
| `CatchUpMonitor` | 32.5 | 88.8 |
| Replay slows | 34.0 | 96.9 |

The last change trades recovery time for live output. Its gain in lateness was not measured by itself.

## Wrong guesses

- That the monitor could use the computation's own duration. The simulated clock stands still in a computation, and on a real machine the wait for a core counts too.
- That paused lanes need no report. The subscriber then said `stalled`, so the head now reports itself as busy.

## Found by exact labels

`ExactLabels` recomputes each version from its label. Seed 53 showed a label that overstated the absence: after a restart, a scan warmed up from a whole lookback before
the checkpoint, and named input as absent that the checkpoint included. It now starts at its pane.

## Open

With spare cores, the stable lane of seed 6's temporal join replayed only about as fast as its input arrived after the first change. The cause was not found.
Its steps had 16 rows per scan, and the round trip was 103 ms.
