# The cost of a query that does little

## Problem

With 2,000 filters on two nodes and only boundaries as input, each event loop was saturated on a busy machine (65% on a quiet one), and each node made
about 600 fsyncs per second. The profile was flat: ticks 25%, steps 18%, polls 15%, replay roles 6%, frontier commits 5%, reports to the readers 5%.
Each visit of a replica misses the cache, and each replica was visited about 60 times per second.

## Options

| Option | Verdict |
|---|---|
| Make each visit cheaper | Rejected. No frame had over 6% of the samples. |
| A head sleeps until a row passes its selection | Rejected. Under real input most filters have rows in every second, and a sleeping head has no current frontier for `status`, `SELECT`, a drop or a replacement. |
| An index of the predicates | Not needed for filters: their scans took 6% of the loop at 400,000 rows/s. Queries with different expressions spent 38% of their steps in one interval each, so `IntervalIndex` indexes the rows of a block that 32 of them have scanned. |
| Fewer, larger steps on a node with over 256 replicas | Chosen. The lanes are unchanged, and a smaller node behaves as before. |

## What is paced

- **Input.** A `ReaderCohort` listens to a reader group for many heads, and reports merged spans once per interval. That is 45% of the deadline for a
  replica without a subscriber, since input can wait for two intervals. Replicas with subscribers are paced only beyond 256 of them, by at most 400 ms.
  A subscription ends the slow pace at once.
- **Polls.** A replica without a subscriber is polled every 2 s.
- **Checkpoints** take three fsyncs each. A node saves about 130 per second of replicas that have read rows, and 5 of the others. The price is a longer replay after
  a restart, and an ingest log that is trimmed up to 10 minutes later. One file for all checkpoints would avoid both, but each output log would still need its fsync.
- **Delivered frontiers** were encoded for all replicas 40 times per second. A commit now patches the changed times.

## Passes over all queries that were hidden in one query's work

| Place | Share of a loop | Fix |
|---|---|---|
| Each replica listed all queries for its repairs, after each change of the catalog | 19% at 2,000 | The repairs are a range of keys. |
| Each step over backlog measured the state of all heads | 25% at 5,000 | An estimate, beyond 256 heads |
| Each new reader united all selections | 3% | Only if the union grows |
| Each change of the catalog updated all replicas and all floors | 100 ms per change at 2,000 | Only the changed queries, unless a table, partition or node has changed |
| Each query kept its own list of streams on each member | | Equal filters share one, for each version of the table's entry. |

A change still copies the catalog's index and compares it with the last one, which is linear with a small constant.

## Results and limits

These are single runs of `measure_queries.py` with two nodes, which both hold every query, on four cores that other work shared.

| Queries | Before | After |
|---|---|---|
| 2,000 filters, idle | 98% of the loop, 600 fsyncs/s, late | 29 to 35%, 106 fsyncs/s with those of ingest |
| 2,000 filters at 400,000 rows/s | | On time, with 64% of the loop |
| 4,800 filters, idle | | On time |
| 10,000 filters, idle | | Late: the loop is saturated |
| 2,000 different aggregates at 400,000 rows/s | Late | Late, with all four cores busy |

A replica without a subscriber still steps about 1.5 times per second, because its input must not reach its deadline. That bounds a node at about 5,000 replicas.
A longer interval needs lanes that have no deadline until somebody subscribes.
