# Result times and derived time columns

## Problem

`transient_alert` uses `window_start` as the time column of a later join, and repeats that through eight operators. Its rows are
due 50 ms after the last window ends. If each window waited for the largest distance between its time column and the result time,
the waits would add up: 100 ms before the 250 ms window, and 350 ms before the 500 ms window. Waiting too little loses rows. The
planner needs a bound that is safe and exact.

## Options

1. **One range per column**, of result time minus value. It gives the 350 ms above.
2. **A range and a grid per column.** The last value in a window is one grid step before its end, so the delay is
   `maxOffset - gcd(grid, pane)`. That is exact for `transient_alert`. It loses the relations between columns, though. A top-N emits
   at `window_end`, and without knowing that `window_start = window_end - size` it must widen the range of `window_start` by a whole
   window. It also cannot see that `b.ts >= a.window_start AND b.ts < a.window_end` bounds a join.
3. **A difference-bound matrix with grids.** Chosen. Each tracked column is a variable, and the matrix bounds every pairwise
   difference. Windows, joins, constant shifts, `GREATEST`, `FLOOR`, `MIN` and `MAX` are each a few constraints, and `UNION ALL` and
   outer joins take the elementwise maximum. A constraint is rounded down to the grid of its two variables.

Options 1 and 2 were worked out on paper only.

A single variable for the result time is not enough. After a join the result time is `max(a.ts, b.ts)`, and pairwise bounds cannot
state that it equals `GREATEST(a.ts, b.ts)`, so a window over that column would wait for the join's tolerance. The result time is
therefore kept as the maximum of a list of variables.

## `transient_alert`

| Operator | Time column | Result time minus column, plus 1 ns | Grid |
|---|---|---|---|
| 50 ms window | `window_start` | 50 ms | 50 ms |
| Anti-join within 50 ms | the same | 100 ms | 50 ms |
| Join to earlier rows | the same | 100 ms | 50 ms |
| 250 ms window, delay 100 - 50 ms | `window_start` | 300 ms | 250 ms |
| `OVER`, left join to earlier notices | the same | 300 ms | 250 ms |
| 500 ms window, delay 300 - 250 ms; top-N | `window_end` | 50 ms | 500 ms |

Every row of every Sky Watch family has the result time `due_ts - 1 ns` (windows) or `due_ts` (joins and sessions).
`SkyWatchPlanTest` checks that.

The analysis runs on the whole operator tree before it is divided into stages, so placement and parallelism cannot change a result
time. A step's lookback is the sum of its operators' lookbacks along its longest path.

## Checks

The oracle tests place rows on window bounds and 1 µs beside them, and boundaries on them and 1 ns beside them. They also restart
each step from empty state at `T - lookback` and compare its output from `T`. Three deliberate errors of 1 ns, in the delay of a
nested window, the lookback of `OVER` and the lookback of an outer join, each failed two or three tests.

One wrong guess: the lookback check first compared the bytes of partial aggregates, and failed in a long run of random
queries. The state of a distinct count lists its values in arrival order, so equal states can have different
bytes. The check now merges each pane and compares the values. For the same reason, digests of scan output must not be compared
between ingest members.
