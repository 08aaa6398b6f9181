# Comparing random queries with DuckDB

## Problem

Twelve templates on one data set covered neither the later operators nor empty tables and long gaps.

## Design

The templates are now a grammar in a text file. Every relation has the same four columns, so any rule can read any other. Numbers
stay multiples of 1/4, so DuckDB's sums are exact, and each selecting `ORDER BY` lists all columns. A new data set follows every 20
queries. Only the first of the four plans of a query is formatted as text; the others are compared by digest. A query costs 90 ms of
CPU.

## Findings

| Seen | Cause |
|---|---|
| 27 of the first 220 queries differed in `window_time` | The generator. `window_time` follows the precision of its column, and `ts + interval` has nanoseconds. Half of the queries now cast to microseconds, and the others use no `window_time`. |
| A self-join of a full join was refused | The planner. The shared input computed `COALESCE(a.ts, b.ts)` above the union, where it is not known to be a time column. |
| An `ANTI JOIN` on inequalities had 112 rows in DuckDB and 52 here | DuckDB. It gives the same 52 rows without its optimizer, with `NOT EXISTS`, and with a counting subquery. A difference is now checked against the unoptimized result, and counted. |

One bug was found by reading, and the generator cannot find it, because its orders are total. A full join is a left join plus an
anti-join, and each grouping set has its own copy of the input. The copies dropped different columns, and ties break by the columns
that remain, so a top-N below them could keep different rows. Such an input now keeps all of its columns.

## A query that exhausted the heap

A second run of 20,200 queries, from data set 2000, at first gave no verdict: one query exhausted the 4 GiB heap. The suspects were the
planner, and an operator that ignores its quota. It was neither. The test set no quota, and query 8 of data set 2641 chains three
joins on window times. By DuckDB's count, its relations have 158, 836, 4,617 and 402,277 rows, and the first two inputs of its last
join give 54,867,356 pairs. The third input is empty, and so is the result. The planner has no row counts by which to choose an order.

Every pipeline of the test now has a node's quota of 60 MiB. The query stops with the quota error at 62,946,484 bytes, 0.05% above
the quota. With the empty input first in `FROM`, it equals DuckDB's result. The test prints such a query at once, and admits one in 5,000.

| Queries | Equal | Different | Refused by the planner | Over the quota | With rows | Rows |
|---|---|---|---|---|---|---|
| 20,200 | 20,132, one of them only without DuckDB's optimizer | 0 | 67 | 1 | 16,929 | 2,673,511 |
