# One SUnion per query: heads

## Problem

At 8c515bd9 a query decided twice what is absent: in the scan of each region, and again in its stage. The stage then merged versions of its input that
differed, and revisions repaired the merge. A pause of 4 s just after a storm's healing made rows 20.6 s late in virtual time (`StormTest`), because a
revision that missed its moment waited for the whole correction. Most of the healthy CPU went to one step per query, region and tick.

## Design as built

A plan with one fragment runs on heads; [architecture.md](../docs/architecture.md#heads) has the rule. `QueryPlan.hasSingleFragment` selects the runtime behind `StageRuntime`.

| Class | Job |
|---|---|
| `LaneSet`, `Lane` | The lane rule, without clock, rows or threads |
| `SUnion`, `ScanInputs`, `DeadlineQueue` | One stream index, coverage and deadlines over all scans |
| `LaneDriver`, `LaneStep`, `StepExecutor`, `StepPolicy` | Plan, read, run and publish a step |
| `LaneOperators`, `LaneStates` | The scans and the stage of a lane; forks and their memory |
| `AbsenceLabeler`, `OutputConfirmer` | Exact labels; confirmation by digest and provenance |

One scan pipeline reads all regions. Checkpoints did not change, because they never held a scan's state: a restored head reads the scan's lookback
again and drops the output before the stage's cursor. A step can end a scan's chunk and the stage's chunk at different times, so each pipeline has its own cursor.

The rule was ported from a model in ticks to continuous time. On 300 random schedules (`LaneSetTest`) no input is late and no version lacks input of its predecessor.
Tentative lanes take a median of 2.03 steps per tick (95th percentile 3.08, maximum 3.84); the model had 1.9 on other seeds.

## Deviations from the plan

| Plan | Built | Reason |
|---|---|---|
| A lane waits only for the input of its last step | It also waits again for a stream that meets a deadline | A returning stream whose rows arrive after those of the others would never be read by the foremost lane, and would need a second lane until the correction ends. |
| A fork skips if its parent is over 15 s behind | With a lookback over 15 s, the foremost lane leaves two snapshots | After a 60 s split, a `LAG` row that needed both the history and a returning site's first rows was 7 s late (`RedoFailoverTest`). |
| The skipped span is labelled absent | Another lane then reads the available history as backlog | A head that restarted in a split lacked every site's earlier rows until the split ended (`RestartedHeadTest`). |
| Incomparable lanes both continue | One that has skipped ends when one with the history reads the same streams | With an unbounded lookback both would run until the correction ends. |
| Four steps per tick | A token bucket for trailing forks only, and a refused fork is retried | In the model a refused input is never read, which would turn a short overload into a long delay. |
| The stable lane reaches lane 1 | Tentative lanes pause while the stable lane is within the deadline | A lane at the live edge is always ahead of the commits. This needs no hysteresis timer. |
| One replica replays, the other installs its checkpoint | Both replay | Not built yet. |

## What failed

- **Oldest overdue input first.** After healing, members announce the last 5 s as live but send rows only within the deadline. A lane fetched them one tick per round trip, at the
  speed of real time, and the live rows behind them were 3 s late. Now a fetching lane is forked at the first buffered overdue input, and a step covers all overdue input.
- **Fetching whatever a member announces.** A second member announces a span a few milliseconds before the usual one sends it. No session vouches for fetched uncommitted rows, so a
  commit stall repeated 35% of the work. A lane now waits a quarter of the deadline before it fetches.
- **The first origin of a time for all output.** Beside a source whose clock was 4 s ahead, current stable output looked 4 s old, and subscribers reported a stall. A later version now has the origin of the
  lagging source for which it waited.
- **Replays in lockstep.** Sixteen backfills reached their largest windows together and failed on the node's quota. `BacklogAdmission` lets the largest finish first. Its first version did so
  whenever the node's state was large; on real processes each query then fetched the backlog alone, 2.4 GB for 100 MB of input. It now applies only to large replays.

## On real processes

The simulation passed, and the first 30 s storms on 36 nodes with 200 queries did not recover, where 8c515bd9 corrects in 16 to 20 s. It charges no CPU for planning and labels,
and has few streams and small states. The nodes with up to 47 heads are ingest members too, so their saturated event loops stopped commits, which made more input absent.

| Finding | Change |
|---|---|
| A label took a pass over all streams for each change of the absent input: 18% of the stalls of the event loop | One pass over the sites |
| Every tick examined the coverage of every waiting lane, for all heads in one task | Waiting lanes at most every 100 ms, and one computation per head |
| A node that ran out of memory had 206 lanes for 47 heads, with about 115 MB of state. That fits the quota of 7/16, but not the old generation beside the input buffer. | Trailing lanes get 1/16 of the heap |
| By reading: every step that outlasted 50 ms on a starved node got a further thread | The slice grows with the number of running steps |
| By reading: lanes far behind fetched on the connection of the live rows | Beyond 5 s they read backlog |

The changes were not measured one by one. A storm on a busy shared machine, with all but the quota of trailing lanes, still did not recover.
