# Checking freshness

## Problem

The promise is that each row of a query's result *over the reachable input* arrives within `max_delay`. During a split that
result is not the stable record. It lacks rows that need the cut-off region, and it has rows that the record never will: a
detection whose veto is cut off, or the tenth brightest of the remaining sites. A checker has to know which rows to expect.

## Options

1. **Measure the rows that arrive.** An engine that sends nothing during a split has no late row.
2. **Require the rows of the stable record.** This blames the engine for input that it could not have, and never asks for
   the rows that exist only during the split.
3. **Trust the engine's `missing` list.** An engine that wrongly declares a region missing would pass.
4. **Compute one result, without the cut-off streams' rows between the cut and healing.** It is too strict at the edges. A
   10 s window that began before the cut may have its partial aggregate in the cut-off region, so even earlier input is out
   of reach. After healing, the backlog arrives at some unknown time.
5. **Compute the results over a smallest and a largest admissible view, and require the rows that are in both.** Chosen.
   `docs/benchmark.md` defines the views and when each applies. Options 1 to 4 were rejected on these arguments.

Reachability comes from the scenario and from the placement before the load, never from what the engine reports during the
fault.

## Why two views are enough

There are too many admissible views to run: each region may be cut at a different point. But a row that is in the results
over the smallest and the largest view is in the result over every view between them.

- Joins, and aggregates whose `HAVING` clause compares counts and maxima, are monotonic: the smallest view decides.
- A top-N or anti-join row needs its own tuple, which the smallest view has, and must survive its competitors or vetoes,
  all of which the largest view has.
- A session that ends at the same time in both views ends there in every view between.
- `transient_alert` is ranked and vetoed by `pair_snr` and `dm`, which grow with the input. Its rows are required only if
  those two are equal in both views. This is an argument, not a proof: its first stage has a veto too, so a cluster that
  exists only in a view between the two could outrank a required row.

Matching by identity columns would accept a row whose aggregate lacks a reachable region. So where both views agree on all
values, the checker also looks for those values, and reports a miss as `INEXACT`. It fails the run, except in
`transient_alert`, where the argument above covers existence and not every value. At first it failed no run.

## Limits

- If only some partitions of a stage are reachable, the checker requires nothing from that subscription. The report counts
  such subscriptions, so that a placement cannot pass unnoticed by keeping its replicas away from the subscribers.
- A replica that the catalog adds during a split makes more input reachable than the checker demands.
- Rows are matched by 64-bit hashes, and rows with equal identity count once. The gate compares the rows themselves.

## Making the oracle fast enough

DuckDB on 30 s of traffic at 400,000 tuples/s, in CPU-seconds, on a shared 32-core machine:

| Family | Whole input | Restricted |
|---|---|---|
| `beam_health` | 574 | 55 |
| The other nine | | 272 to 300 |

`oracle.sql` expands a hopping window into up to 60 copies of each row. A window can pass `HAVING MAX(snr) > x` only if it has
such a row, so the oracle reads only the rows within one window length of one, on the same stream. Windows that pass keep
all their rows, and the others still fail. The row count was the same, 2,802 per second.

DuckDB joins on `sky_cell` by hashing and tests the time bounds afterwards, so the self-joins should be quadratic in the
length of the run. They were evaluated in 5 s slices from the start, and the unsliced form was not timed.

The first full-size run, 120 s long, filled the disk: DuckDB spilled 77 GB. The oracle had been tried on 30 s and one family
at a time, and now it ran 32 queries at once, among them top-N queries that sort all their input. Tumbling windows are
therefore sliced too, at most three unsliced queries run at once, and DuckDB's memory and spill space are limited. The whole
process then peaked at 22 GB on 60 s of traffic.

Loading was slow for another reason: outside a transaction, DuckDB's appender commits every 2,048 rows, and commits are
serialized. One transaction per thread cut the load of 28 million rows from 17 and 30 s, in two runs, to 6.6 s. With that,
all 200 queries over 130 s of traffic took 23 s in Australis and 126 s in DuckDB, at a load average of about 70 from other
work. DuckDB peaked at 12 GB.
