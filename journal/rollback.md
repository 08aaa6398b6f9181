# Rollback: checkpoint/redo or undo/redo

## Problem

After healing, a fragment needs its state as of the cut. Borealis describes two ways to get it.

| Option | At the cut | After healing |
|---|---|---|
| Checkpoint/redo | The stable lane is forked and waits. | It continues. |
| Undo/redo | The stable lane itself turns tentative. Nothing is copied. | The state is discarded, and rebuilt from the retained input of one lookback before the cut. |

## Measurement

Both are in commit 0b9dba5, with `RollbackComparison` in the tests of `dpc`; `-Daustralis.undoRedo=true` selects the second.
It runs one real `Fragment` with a hopping count over two inputs in memory, one of which fails. The stable output had the
same digest in both. Cells are ms of thread CPU in the fifth pass, for three alternate runs while other work shared the
machine.

| Window, state | Outage | Correction: checkpoint | Correction: undo | First tentative second: checkpoint | The same: undo |
|---|---|---|---|---|---|
| 5 s, under 1 KiB | 5 s | 0.2, 0.1, 0.1 | 0.5, 0.4, 0.4 | 0.10, 0.09, 0.13 | 0.09, 0.08, 0.08 |
| 60 s, 455 KiB | 5 s | 3.9, 3.3, 3.6 | 25, 20, 15 | 0.87, 1.14, 1.09 | 0.85, 0.68, 0.60 |
| 600 s, 4.7 MiB | 5 s | 5.6, 6.1, 6.5 | 158, 138, 108 | 1.53, 1.66, 1.62 | 1.59, 1.58, 1.50 |
| 5 s, under 1 KiB | 600 s | 14, 14, 15 | 14, 12, 7 | 0.09, 0.12, 0.12 | 0.08, 0.10, 0.07 |
| 60 s, 455 KiB | 600 s | 457, 477, 494 | 495, 315, 515 | 0.86, 0.90, 0.88 | 0.83, 0.70, 0.60 |
| 600 s, 4.7 MiB | 600 s | 656, 679, 692 | 808, 656, 592 | 1.59, 1.93, 1.80 | 1.37, 0.85, 0.89 |

## Choice

Checkpoint/redo. Sealed panes are shared, so the fork costs about 1 ms at most, while undo makes a short outage of a large
state 17 to 28 times as expensive. After a long outage the difference is below the noise. Undo does save memory: once the
outage is longer than the window, checkpoint/redo holds the state twice. But it must retain one lookback of input, cannot
serve an unbounded lookback, and has no state from which to save a checkpoint or to answer a peer during the outage. The
variant was therefore not taken beyond one fragment: a cluster would also need its trimming changed.
