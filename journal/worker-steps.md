# Expensive steps run on workers

## Problem

One self-join with no usable index took seconds per step, on the thread that answers heartbeats. A cheap query on another table was silent for 30 s,
the catalog lost its majority, and `DROP QUERY` failed.

## Options

| Option | Verdict |
|---|---|
| Make the join resumable | Every operator after it would have to stop in the middle of a boundary too, and other operators can also be slow. |
| Every step on a worker | Two more wake-ups for each of 21,000 steps a second, which cost more than most steps. Estimated, not built. |
| Abandon a step on the loop after a work budget, and repeat it on a worker | It needs a fork before every step of every join. |
| Predict, and run only expensive steps on a worker | Chosen. |

The prediction is the decaying peak of recent durations, times the square of the growth in input rows, since a join can be quadratic. A wrong
prediction blocks the loop for one step, and the next goes to a worker. The simulation sends a random quarter of all steps to workers.

A fixed pool would let as many expensive queries as it has threads starve the rest. So a step gives up its slot after 50 ms and keeps its thread, and the operating system shares the cores.
Slots are granted on the loop *before* a backlog step reads its input. A step that waited in a pool's queue would block its fragment's live lane, since lanes share state and run one at a time.

Each fragment now compiles its own program, since programs hold scratch state.

## Result

With the same join at 2,000 rows/s, the cheap query's largest lag is 0.1 s, `DROP QUERY` succeeds, and all nodes stay healthy (one run). `ExpensiveQueryTest` does the same with three such queries on one node.

## Wrong guesses

- **The quota per fragment still bounds the heap.** Eight steps that each outlasted their slot filled eight quotas at once, and `MemoryQuotaTest` ran out of heap in 3 of 9 runs
  on a loaded machine. A step whose single timestamp exceeds a chunk is now abandoned, and repeated in a slot of which there is one.
- **A slow query shows as stalled.** It did while it froze its node. Now a step that outlasts the deadline is reported as a stall.

## Not done

Cheap steps, decoding, and the encoding of checkpoints are still on the loop, which therefore does operator work. Only joins notice a cancellation. A backlog step on a
low-priority thread delays its own fragment's live lane.
