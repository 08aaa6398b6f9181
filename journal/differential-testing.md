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

A second run of 20,200 queries, from data set 2000, gave no verdict: the input of one join exhausted the 4 GiB heap, as the test sets no
memory quota. The query is not identified. The test now reports such a query as a failure and continues.
