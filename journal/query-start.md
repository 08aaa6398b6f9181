# What a query's start means

## Problem

Every step read its input from `start`. Tumbling and hopping windows that began earlier were omitted, but other operators gave
wrong rows: an anti-join missed a veto just before `start`, a frame or `GROUP BY FLOOR(ts TO SECOND)` was short, and a session that
straddled `start` was emitted from its first later row. Omitting windows was itself wrong where they feed a veto or a frame.

## Options

| Option | Verdict |
|---|---|
| Delay the first output by the lookback | Right, but a query with a 1 h frame would emit nothing for an hour. |
| Read from `start` minus the lookback, and omit no window | Breaks "a window that began before `start` is not emitted". A 1 h window would also read an hour of backlog. |
| Decide per fragment which windows to omit | An input that a join reads twice is shared in a fused plan and copied in a staged one, so the result would depend on placement. |
| Decide on the operator tree, before it is divided into stages | Chosen. |

`StartPlanner` omits early windows only where that removes whole result rows, and derives one `startLookback` for the plan. A window
that occurs in both roles is computed in full, so equal subtrees stay shared. All feeds begin at `start - startLookback`. Their
first rows can be incomplete, but are deterministic, and subscribers and `LocalQuery` read only from `start`.

A session has no finite lookback. Reading one gap before `start` shows whether it began earlier, and then it is omitted. An operator
after it never sees that session. The exact alternative is to read all retained input, 7 days by default.

Every oracle query now also runs from a random start. Its rows must be rows of the full result, must not change with an hour of
lookback, and must not depend on placement.

Wrong guess: that a key passes through `UNION ALL`. With 1 s and 2 s windows grouped by `window_end`, a start inside the 2 s window
removed that branch's row and kept the other's, so the stable sum was too small. Windows below a union that feeds a grouping are now
computed in full.

## Pinning input

A partition trimmed by its own catalog copy, so a region that was cut off could trim what a query that it did not know yet needed.

| Option | Verdict |
|---|---|
| Send a pin to every member before fixing the start | `CREATE QUERY` fails while any member is away, and pins need expiry and storage. |
| Trimming needs a limit in the catalog, and creation is conditional on that limit | Chosen. The query's entry is the pin. |

The cost is that a region keeps its rows while it cannot reach the catalog. The limit follows the retention and ignores the consumer
floor, so a consumer that catches up releases its input without a catalog call. The floor is now also updated on a member that scans
cannot read, such as one with a full disk, because that member still trims.
