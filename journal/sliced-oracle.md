# The gate of a ten-minute run

## Problem

After a ten-minute `region-split`, about 320 million tuples, the DuckDB comparison spilled 70 GB and was stopped. It held the whole
input, and evaluated `beam_health`, `counterpart`, `burst_session` and `transient_alert` in one piece. The self-join of
`transient_alert` has a skewed key, so its time is quadratic in the length of the run. Which operator spilled was not determined.

## Design

The input is loaded in chunks of two minutes, with the longest lookback before each. Every query is evaluated in time slices, and the
slices are appended to a table. Where the lookback is unbounded or an hour, the sliced view is the last one below it, and its table
then replaces it. `oracle.sql` is unchanged, and every row is still compared.

A margin that is too short cannot hide an error, because the engine's result is not sliced: the gate would fail.

## Figures

`./australis bench oracle --duration D`, at 400,000 tuples/s with all 200 queries, on 6 cores of a busy 32-core machine. Single runs.

| Version | D | DuckDB, s | Core-seconds per second of input |
|---|---|---|---|
| Chunks and slices, with DuckDB's own threads | 130 s | 352 | About 14 |
| `threads = 1` with one statement per core; long hopping windows partitioned by stream | 240 s | 384 | 9.3 |

DuckDB ignores the CPU affinity, and started 32 threads. Without them, a short statement and the load took about half the CPU time.
With one thread, though, a 60 s `beam_health` took 80 s per chunk, twice the chunk's share of 32 cores; hence its six partitions.

| Part | Core-seconds per second of input, estimated from one or two queries each |
|---|---|
| `beam_health` | 3.5 |
| `brightest` | 2 |
| `pair_coincidence`, `transient_alert` | 1 each |
| `sky_hotspot`, `cone_coincidence`, loading | 0.6 each |

Two more runs had 32 concurrent statements on 7 cores, and a 4 GB Java heap. Neither spilled.

| Input | Queries | DuckDB, s | CPU time with the reference, s | Peak memory, GB |
|---|---|---|---|---|
| 180 s | 200 | 305 | 2,103 | 11.7 |
| 830 s, 332 million tuples | 20, two of each family | 299 | 1,930 | 12.7 |

All 200 queries over 830 s thus need about 8,600 core-seconds, or 4.5 minutes of 32 cores. The failure-free reference takes 1.2 core-seconds per second and view. The harness held 263 MB after
454,000 events with 1.2 million stable rows, and a ten-minute run has 10 to 15 times as many.

## Tests

`DuckDbOracleTest` compares the sliced with the unsliced evaluation, and changes, removes and repeats rows. With shortened margins it
failed for `beam_health`, `sky_hotspot`, `brightest`, both coincidence joins and `transient_alert`. It did not for `rfi_veto` and
`counterpart`, whose rows rarely straddle an edge at its rate.
