# Overload as a seed

## Problem

Tasks took no virtual time, so the simulation could not show the worst defect: a late cluster does more work and stays late. On real
processes at 70% utilization, the cluster did not recover within 100 s from 30 s of a slow CPU, a pause or stalled fsyncs (CPU x1.4,
WAN x1.6 to 2.0). Such runs are noisy and cannot be replayed.

## Options

1. **Advance virtual time by each task's measured duration.** A seed would depend on the machine. Not built.
2. **Delay each event by a cost.** It has no queue, so no priorities and no saturation. Not built.
3. **A queueing model of the real loop, with a cost per unit of work.** Chosen, and opt-in per process.

`MeteredLoop` has the phases of [the event loop](event-loop.md) and the pauses of [the pacer](backlog-priority.md). It repeats their
constants, so change both together. Frames leave at the flush. A step of over 5 ms runs on a worker. `SimulatedHost` shares its cores
among runnable loops and workers, and a background worker has the weight of nice 6.

| Unit | Cost | Source |
|---|---|---|
| Wake-up | 100 µs | Measured with 300 processes |
| Frame, at each end | 13.5 µs | Half of the measured 27 µs per message |
| Byte of a file | 2 ns | Upper bound: 0.2 ms to append and sync 100 KiB |
| Task, file call, step; byte of a frame | 2, 10 and 20 µs; 1 ns | Estimates |
| Input row of a step | 400 ns | The floor of `StepRunner`'s estimate; calibration replaces it |

The load is about 80 rows a second. One scale for all costs would leave rows nearly free, and so any backlog. There are therefore two. The
seed draws the share of rows in the CPU time (30 to 80%), and six steps of 4 s adjust both scales until the busiest host has the
utilization. At 70% they came to x770 to x2,800 for rows and x1 to x7 for the rest. Each version of the code is calibrated by itself.

## Results of the first model, at 70%

*Before* is the parent of "Confirm complete output instead of computing it again", with row counters added. *After* is "Split turn
scheduling and output publishing off their owners". Times are in seconds. *None* means no recovery 60 s after the bound, with the lag of the
oldest stable frontier at that moment; when the trigger ended, the lag was about its duration. Every stable record was exact.

| Seed | Trigger | Before: bound | Recovery | CPU | WAN | After: bound | Recovery | CPU | WAN | Missed after |
|---|---|---|---|---|---|---|---|---|---|---|
| 3 | `BURST` 26 | 83 | 85.7 | 1.11 | 1.26 | 80 | 25.3 | 0.95 | 1.05 |  |
| 7 | `BURST` 17 | 55 | none, lag 46 | 1.15 | 1.30 | 56 | 34.9 | 1.01 | 1.04 |  |
| 11 | `BURST` 27 | 76 | 121.1 | 1.06 | 1.22 | 71 | 21.9 | 0.87 | 0.96 |  |
| 15 | `BURST` 15 | 50 | none, lag 43 | 1.15 | 1.21 | 50 | 26.8 | 1.03 | 1.00 |  |
| 2 | `DISK_STALL` 16 | 49 | 30.0 | 1.22 | 1.38 | 49 | 1.4 | 0.98 | 1.42 | WAN |
| 6 | `DISK_STALL` 16 | 53 | 11.1 | 1.10 | 1.42 | 54 | 1.3 | 0.92 | 1.36 | WAN |
| 10 | `DISK_STALL` 24 | 69 | 15.7 | 1.06 | 1.40 | 70 | 1.5 | 0.90 | 1.37 | WAN |
| 14 | `DISK_STALL` 21 | 69 | none, lag 47 | 1.11 | 1.36 | 69 | 0.7 | 0.95 | 1.31 | WAN |
| 1 | `PAUSE` 10 | 35 | none, lag 102 | 1.21 | 1.37 | 35 | 46.5 | 1.12 | 1.23 | recovery time |
| 5 | `PAUSE` 12 | 41 | 89.8 | 1.23 | 1.35 | 40 | 27.5 | 1.02 | 1.18 |  |
| 9 | `PAUSE` 29 | 82 | none, lag 52 | 1.05 | 1.24 | 81 | 78.9 | 0.93 | 1.09 |  |
| 13 | `PAUSE` 23 | 75 | none, lag 10 | 1.12 | 1.32 | 75 | 38.6 | 0.87 | 1.01 |  |
| 4 | `SLOW_CPU` 18 | 40 | none, lag 29 | 1.23 | 1.40 | 39 | 31.6 | 1.13 | 1.52 | WAN |
| 8 | `SLOW_CPU` 19 | 42 | none, lag 39 | 1.14 | 1.44 | 42 | 46.2 | 1.05 | 1.46 | recovery time, WAN |
| 12 | `SLOW_CPU` 22 | 48 | none, lag 129 | 1.22 | 1.56 | 48 | none, lag 127 | 1.22 | 1.42 | recovery time, WAN |
| 16 | `SLOW_CPU` 21 | 46 | none, lag 126 | 1.25 | 1.31 | 46 | 89.4 | 1.24 | 1.38 | recovery time, WAN |

Before, all 16 seeds fail and 10 do not recover. **Seed 1 is the collapse**: 95 s after a pause of 10 s, the lag is 102 s. After, 9 fail and
one does not recover: **seed 12 still collapses**. At 90%, of seeds 1 to 4, only 3 passes; 2 misses the WAN budget (x1.39), and 1 and 4 collapse,
with lags of 192 and 234 s. None of these four recovers in the code before.

Single seeds are sensitive. At the later commit "Report the soak with every fault kind", 10 of the 16 fail at 70%: seeds 4 and 9 no longer
recover either (lags of 53 and 82 s), and the other recovery times move by up to 16 s. The cause was not examined. Compare ranges of seeds.

What grows, per input row:

| Case | Rows of steps | Of these, tentative and revision rows of stages | Frames | Bytes of frames | File calls |
|---|---|---|---|---|---|
| Seed 2 (disk stall), before | 21.7 to 32.0 | 13.1 and 0 | x1.02 | x1.28 | x1.5 |
| Seed 2, after | 21.7 to 22.6 | 14.4 and 0.2 | x0.93 | x1.31 | x2.1 |
| Seed 1 (pause), before | 19.0 to 30.8 | 13.2 and 8.0 | x0.89 | x1.23 | x2.0 |
| Seed 1, after | 19.0 to 25.9 | 7.6 and 2.6 | x0.96 | x1.13 | x1.7 |
| Seed 12 (slow CPU), after | 21.0 to 31.9 | 10.2 and 10.0 | x1.04 | x1.32 | x2.0 |

Confirmation removes the second computation of a commit stall. What remains there is bytes, in fewer frames. In the seeds that still
recover late, the stages' tentative and revision lanes grow, while the stable lane gets the background's share: in seed 12 it processes a
third of its healthy rows. Recomputed scans are at most 5% of the rows.

## The second model

The first model let code pass that never recovered on real processes from a pause or from too few cores. Its checks were also weaker than the
design's budgets. [The manual](../docs/simulation.md#overload) defines the triggers and the measurements.

| Change | Why |
|---|---|
| A third scale, for the fixed cost of a step: 30 to 60% of what rows leave | Steps took 1% of the CPU time, so revisions of a few rows were free. On real processes they had doubled the number of steps. |
| Up to two queries of eight stages in alternating regions, partitioned stages, and round trips of 20 to 120 ms | No query had more than four stages for a revision to cascade through. |
| The pool that recomputes scans has a bounded size and the real pacer | It started every job at once and never paused. |
| A process's clock advances by the cost of its running task | It stood still, so no time slice of the product ever ended. |
| Wake-ups are coalesced, and repeating timers share a grid, as on the real loop | An idle loop paid for wake-ups that a real one does not have, and saved them all under load. |
| Steps of 32 rows instead of 8 | A stage's step could not exceed one tick, so a backlog had no economy at all. |
| The backlog of a stalled disk is zero | The bound had allowed 50 to 70 s for work that can be done during the stall. |
| The backlog is subtracted from the work | The ratios had divided by all input, which hid live work behind a cheap backlog. |

Wrong guesses:

- **Rows at 25 to 60% of the CPU time.** With the new cost of steps, a backlog in large steps then cost less than half of its healthy cost, and only 1 of 16 pauses
  missed its bound. With 35 to 80%, about the first model's range, 6 of 16 did. The result is this sensitive to a share that has not been measured on real processes.
- **A hot key in the data.** Five times the rows for one key overloaded nothing, since scans pre-aggregate, and the demand that it adds to a stage is not known
  in advance. A weight on the cost of the rows has an exact backlog.
- **Scaled costs in the length of a task.** 12 of 18 seeds exceeded 10 ms with a few hundred file calls. That scale stands for more queries, and so for more
  tasks, not longer ones. Unscaled, it takes a thousand calls.
- **JOL for the heap.** It follows a node's references into the simulated world and so into every other node. `HeapEstimator` stops there.

A seed cost about 12 core-seconds, compilation included, in runs of 24 seeds on a saturated machine. The profile is flat, and the product's own messages and polls take most of it.
Short tasks now share one job of the host, and a listener replaces the polling of counters after every task, which took 5%. Calibration takes at least 16 s of virtual time instead of 39.

### Results

Seeds 1 to 90, ten for each trigger, on the dataflow of 99a809e. The columns count the seeds that exceed a budget; heap growth was not yet measured.

| Trigger | Failed | No recovery | Recovery time | CPU | WAN | Computations | Task |
|---|---|---|---|---|---|---|---|
| `AFFINITY` | 10 | 1 | 5 | 0 | 5 | 10 | 1 |
| `BURST` | 8 | 0 | 2 | 0 | 0 | 8 | 0 |
| `COLD_START` | 10 | 10 | 10 | 1 | 7 | 10 | 1 |
| `DISK_STALL` | 6 | 0 | 0 | 0 | 6 | 1 | 0 |
| `HOT_KEY` | 5 | 0 | 0 | 0 | 0 | 5 | 2 |
| `PAUSE` | 9 | 0 | 2 | 0 | 1 | 9 | 0 |
| `RESTART` | 9 | 1 | 3 | 0 | 2 | 9 | 0 |
| `SLOW_CPU` | 9 | 0 | 5 | 0 | 5 | 9 | 0 |
| `SPLIT` | 9 | 1 | 2 | 0 | 0 | 8 | 0 |
| All | 75 | 13 | 29 | 1 | 26 | 69 | 4 |

In 64 of the 69, revisions of a stage were most of the computations. The model is still milder than real processes, on which no run recovered from a pause: here 1 of 16
further pauses did not.

Later commits, at 70%. The ranges of seeds differ, so small differences mean nothing. The last column is the median of the recovery time divided by its bound.

| Commit | Seeds | Failed | No recovery | Recovery time | WAN | Computations | Task | Heap | Median |
|---|---|---|---|---|---|---|---|---|---|
| 99a809e | 1 to 90 | 75 | 13 | 29 | 26 | 69 | 4 | | 0.69 |
| 1efa0de | 1 to 90 | 37 | 0 | 2 | 1 | 34 | 3 | 0 | 0.43 |
| 12b7cf8 | 1 to 270 | 112 | 1 | 6 | 2 | 102 | 8 | 0 | 0.46 |
| 76aa8bb | 1001 to 1270 | 104 | 0 | 7 | 16 | 100 | 0 | 0 | 0.44 |
| 4c8c9e6 | 2001 to 2270 | 108 | 2 | 13 | 4 | 99 | 0 | 1 | 0.52 |

The 270 seeds of 76aa8bb took 22 core-minutes, so 10,000 would take 14 core-hours. At that commit, 4 of 27 seeds did not recover at 90%, and all 9 seeds at 150% missed only `SOURCE_RATE`.

What remains:

- **An unbounded lookback pays for live rows twice**, in the tentative lane and in the stable lane that catches up in order. Such a query was the slowest in 13 of the 13 late seeds of 4c8c9e6,
  and in all 4 at 90%. There the second computation can exceed the spare CPU: the lag of seed 1003 grew from 25 to 52 s.
- **Stages revise one span up to six times.** In the traced seeds a stage stepped over a span that its busy producer had not yet emitted, and then revised it once for each piece of the producer's
  revision. Most of those spans were already older than `max_delay`.
- **A scan recomputes the start of a backlog every few seconds** while the CPU is slow. In the one traced seed, new connections got no first frame within the session timeout, so fetches were abandoned and repeated.
- **Nothing slows a source** but a full disk.

## Limits

- The CPU ratio is the weakest check. A saturated host cannot exceed 1 / utilization, and a busy loop saves wake-ups.
- Most bytes are headers at this load, so the WAN ratio overstates the labels of tentative output and understates repeated rows. No link is ever full, so the bound omits the term for bandwidth.
- Sizes in `Capacities` are scaled with the load, but other byte thresholds are not and may never be reached. So heap growth is compared with one limit, and not shown to level off.
  It omits what only a queued task or a future's callback refers to.
- Clients, SQL planning, garbage collection, context switches and the decoding of a backlog cost nothing. A step goes to a worker by its exact cost instead of an estimate.
  One simulated step stands for many real ones, so more steps go to workers than on real processes.
- The speeds of a cold start are estimates.
- Two parts of the design's table are not checked: that the loop does no operator work, which [short steps](worker-steps.md) do by choice, and that messages and timers do not follow the number of queries.
- Calibration ends within 3 points of the target, or after five measurements. The bound uses the measured load.

`CostModelTest` tests the model, and `BudgetTest`, `HeapEstimatorTest` and `ManagementProbeTest` the measurements. `OverloadSimulationTest` runs fixed seeds.
