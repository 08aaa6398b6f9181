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

## Results at 70%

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

## Limits

- The CPU ratio never exceeded 1.3, even in a collapse, and is the weakest check. A saturated host cannot exceed 1 / utilization, and
  a busy loop saves wake-ups. The ratios include replay, and divide by all input, processed or not.
- Most bytes are headers at this load, so the WAN ratio overstates the labels of tentative output and understates repeated rows.
- Sizes in `Capacities` are scaled with the load, but other byte thresholds are not and may never be reached.
- Clients, SQL planning and garbage collection cost nothing, and wake-ups are not coalesced. A step goes to a worker by its exact cost
  instead of an estimate. All rows cost the same, so there is no hot key.
- Calibration ends within 5 points of the target. The bound uses the lower of the two, and omits the term for bandwidth.

Without the model, 300 random seeds have the same trace hash as before. `CostModelTest` tests the model.
`OverloadSimulationTest` runs seed 3, which misses its bound in the code before.
