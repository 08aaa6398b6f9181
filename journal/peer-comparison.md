# Comparing with Flink, Jet and a hand-written loop

## Problem

The goals are ratios: 15 times Flink SQL and 4 times Jet per core, and within 2 times of a hand-written loop. A ratio is easily
inflated by a slow source, a cold JVM or a badly configured peer, and is worthless if the engines compute different things.

## Decisions

**Input.** The traffic generator takes about 150 ns per tuple, which would hide any difference. So 10 s of traffic are recorded
in the wire format, and every engine decodes them again and again with shifted times. The `input` engine measures that alone.

The width of the tuples decides the ratio to the loop, since decoding is most of the loop's cost. The first version had all nine
columns, and the untuned engine was already at 0.59 to 0.74 of the loop. With only the five columns that A to D read, a later
build was at 0.25 (A), 0.37 (B), 0.53 (C) and 0.35 (D). The goal was set against loops of 22 to 83 million tuples per second with
their generator, which the nine-column loops match, so that is the default. `--narrow` is the stricter test, and the report also
has the ratio without any decoding.

**Time.** Warm-up was at first measured on the wall clock. On a loaded machine one trial then got a twentieth of the input of
another, which would leave a peer cold. A phase now lasts until the Java threads have used its duration in CPU time too. The
measured cost is the CPU time of the process, with collection and compilation.

**Results.** Trials cover different amounts of event time, so the sink keeps one digest per second, and each engine is compared
with Australis over the seconds that both completed. All 13 workloads agreed at the first attempt.

**Flink** gets the same SQL text, a source that is a view of the decoded batch in its internal row format, object reuse, and one
statement set. Its default, two-phase aggregation, was compared with `ONE_PHASE` in one run each, some minutes apart:

| M tuples per CPU-second | A | B | D | q5 | q8 | E | Sky Watch |
|---|---|---|---|---|---|---|---|
| Two-phase (chosen) | 0.63 | 1.42 | 0.72 | 0.40 | 0.31 | 0.016 | 0.0062 |
| One-phase | 0.52 | 0.86 | 0.40 | 0.31 | 0.24 | 0.017 | 0.0077 |

Flink's planner failed with Calcite's Janino on the class path, because `flink-table-runtime` bundles another version. Australis
uses only Calcite's parser, so the module excludes Janino.

**Jet** uses its core API, which has neither the pipeline API's wrapper per event nor partitioning.

**Australis** runs the cluster's plan, with a partial and a final aggregation. One phase would be faster in one thread, but
nothing except this benchmark would gain from it.

## The first figures

One run of each, before any tuning, at a load average of 50 to 170. Cells are Australis divided by the peer.

| | A | B | C | D | E | Sky Watch | q0 | q1 | q2 | q5 | q7 | q8 | q11 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Flink | 32 | 28 | 8.5 | 41 | 28 | 84 | 9.6 | 15 | 2.1 | 30 | 201 | 11 | 11 |
| Jet | 13 | 6.0 | 2.3 | 19 | | | 2.0 | 3.7 | 4.8 | 2.6 | 3.7 | 0.75 | 1.3 |

q2 and q8 are bound by decoding. q8's tuples have about 380 bytes of text, of which it reads only the names, and decoding took 93 ns where Jet took
227 ns in all. Twice Jet would leave 20 ns for two aggregations and a join. Skipping unread columns in the benchmark's source would
change that, but a node decodes whole batches, once for all its scans.

## Scaling

A node has one event loop, so a query uses eight cores by running on eight nodes. The measurement runs the same scans, partitioning,
encoding and stages on threads, without ingest and sockets. The number of scans is fixed, as the number of regions is.

The first result was 4.65 times on eight threads, and 4.34 with the hot key. Three changes together gave 5.91 and 6.90, still at a
load average of 95: the parallel collector instead of the serial one, which stopped eight threads for one; scans that may lead by
30 s of event time instead of 5 s, which was less than a time slice of the scheduler; and `RowHash.partition` without an array of
full size for each partition. They were not measured separately. A hot key costs an aggregation nothing, because each scan reduces it
to one row per pane. A join has no such step.

Those speedups did not hold on an idle machine: three seeds gave 4.2 to 4.9, and 3.8 to 4.1 with the hot key. Load had slowed the single
thread most, which inflated the ratio. From one thread to eight, CPU per tuple rises from 36-47 to 61-70 ns, and about seven cores are
busy. So most of the loss is CPU time, not waiting. Shared hardware threads and cache misses are candidates; it was not profiled.

## CSV

`RecordConverter` made a string of each line and field and an object of each value. Now the reader cuts blocks of whole lines, and
`DirectConverter` parses the bytes into columns, through the same number and timestamp parsers. A block with any unusual line goes
through the general path as a whole, so every error message is produced in one class. Long doubles use Jackson's fast parser.

| M rows per CPU-second | Before | After | DuckDB |
|---|---|---|---|
| 5 decimal places | 0.75 (0.71-0.93) | 1.63 (1.41-1.63) | 1.51, 1.54 |
| Up to 17 digits | 0.34 (0.31-0.37) | 0.79 (0.75-0.96) | 1.46, 1.29 |

A repeat gave only 0.49 of DuckDB for long doubles. Dividing whenever the digits fit 53 bits, and not validating the others a second
time, raised that to 0.74.

## Start-up of `run`

On the MeerTRAP example, the main thread spent 31% of its time on picocli's models of all commands, 35% on parsing and planning, and
the rest on the data. Only the named command's model is built now. The process used 5.8 to 6.8 s of CPU, mostly in the optimizing
compiler:

| Option | User CPU, s |
|---|---|
| Default (kept) | 6.8, 5.8, 6.6 |
| C2's thresholds 20 times higher | 3.3, 3.3, 2.9 |
| C1 only | 2.6, 2.5, 2.6 |
| Higher thresholds and a class archive, which the first run writes | 4.9, 2.2, 2.4 |

The higher thresholds looked free, but a run over 3 million rows then used 19.4, 16.6 and 10.9 s instead of 8.9, 9.7 and 9.9 s.
