# A step that emits too much is repeated with an earlier boundary

## Problem

The memory quota covered the state plus the whole output of one step, and steps were bounded only by their input. So 1,336 hits in
10 ms (891,780 pairs, about 60 MB) ended a self-join for good, and a replay could end a hopping window that ran well live: one block of
its thin input covers hundreds of windows. A failure of a tentative lane also closed the stable lane.

## Options

The timestamp is the only cursor, so a chunk must be all output before some time. A join emits its pairs in hash order, not in time order.

| Option | Verdict |
|---|---|
| Spill the pending output | It needs an external sort by result time. |
| Let each operator stop early | The operators after it may already hold later rows from another branch. Every operator's contract would change. |
| Predict the output from the input | 1,336 rows are a small step for every other query, and the first burst has no history. |
| On overflow, restart from the checkpoint with small steps | It is free when healthy, but the first burst is a second late, and that is the alert that matters. |
| Keep a fork and the input since | Every query pays a copy of its state and pins its input. |
| Fork only before a step that can expand, and repeat it on overflow | Chosen. |

`OutputExpansion` reads from the plan which steps can expand: any step of a join that emits pairs, and a step over more than one slide of
overlapping windows. An aggregate above a join absorbs it. The fork of a join copies a list of immutable chunks. A step over two slides
closes the open pane anyway, so its copy is amortized.

The new boundary is the median result time of the abandoned output, or of the input if there was none. A midpoint would need up to 64
attempts for a step that ends at the end of time. An attempt is abandoned at 4 MiB.

The quota is now an eighth of the heap up to 512 MiB. It was capped at 60 MiB because a checkpoint travelled in one message; it now travels in parts.

## A tentative lane that fails

Partial input can give far more output than complete input: an anti-join lacks its vetoes. The lane is discarded. A new one would read
the same input and fail again, so none starts until one lookback after the failed step, or until the stable lane has passed it.

## Tests

Each failed before the change with `exceeds its memory quota`, or with no tentative row.

- `QueryFailureTest.burstOfPairsBeyondTheQuotaIsEmittedInChunks`, `longStepOverHoppingWindowsIsEmittedInChunks` and `failureOfTentativeOutputLeavesStableOutputRunning`.

`MemoryQuotaTest.burstOfBeamPairsCompletes` runs the 1,336 hits on a real node with a 256 MiB heap.

## Not done

The output of one timestamp is not divided, so 5,000 by 5,000 rows at one instant still fail alone. `australis run` holds a step's whole
output, within a quarter of its heap. The cost of the forks on Sky Watch was not measured by itself.
