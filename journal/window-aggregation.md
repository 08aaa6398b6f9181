# Window aggregation, top-N, OVER and sessions

## Problem

`beam_health` aggregates nearly every tuple 20 times, and its final stage hops over up to 60 panes of 3,000 groups each
second. `sky_hotspot` sends thousands of groups per region and pane across the WAN, most of them with one row. A node has
256 MiB for dozens of fragments, and forks their state at every missed deadline.

## Design

- `KeyTable` turns key columns into dense ids: by direct indexing for one small INT, and otherwise with linear probing.
  Accumulators are primitive arrays indexed by id, and each runs one loop per batch. Only `MIN` and `MAX` of strings
  keep an object per group.
- A table of 1,024 groups or more copies small input batches and accumulates them together (`DeferredRows`).
- One format, the state batch of `PartialAggregateLayout`, serves PARTIAL output, sealed panes, forks and checkpoints.
  Calls on one argument share states. Columns for rare cases (NULL counts, carries, overflows) are constant otherwise,
  and so take no bytes per row.
- Sealed panes are encoded and immutable, so a fork shares them. It copies only the open panes.
- Top-N compares a 64-bit prefix of each row with its partition's threshold, and sorts the few remaining candidates
  whenever their number has doubled.
- `OVER` and sessions keep their rows in time order. All else is derived from those rows, and is rebuilt after a fork,
  after a restore, and when half of the rows have expired. No hash table needs deletion.

## Set-up

    java -XX:+UseSerialGC -Xms2g -Xmx2g -Xmn80m -XX:+AlwaysPreTouch -cp <lab and its dependencies> \
        org.australis.lab.operator.OperatorBenchmark

JDK 25 on a 32-core AMD EPYC virtual machine that ran builds at the same time, so timings vary by up to 2x between runs.
Each figure is thread CPU time, without garbage collection, as the median of five passes over 120 s of traffic. The input
is read from main memory. Variants ran side by side, three times.

## Hopping windows

`beam_health` FINAL with 60 panes:

| Option | ns per input row | State |
|---|---|---|
| Merge all panes for each window | 1,267, 1,581, 1,318 | 7.0 MiB |
| Cache aligned blocks of 2, 4, 8 and 16 panes | 483, 370, 481 | 13.4 MiB |
| Cache aligned blocks of 4 and 16 panes (chosen) | 449, 283, 524 | 9.0 MiB |

Two options were rejected on paper. Subtracting the expired pane does not work for `MIN`, `MAX` or `DISTINCT`. The
two-stack algorithm needs a constant number of merges, but each of its suffix aggregates holds the union of many panes'
keys, so with sparse keys its memory is quadratic in the pane count; it also merges all panes in one burst. The chosen
tree costs about 1.3 ms per second and query, which leaves little to gain.

## Distinct values

A profile put the hash set of (group, value) pairs first. INT values from 0 to 63 now go to one bitmap per group.

| `sky_hotspot` | PARTIAL, ns/row | FINAL, ns/row | PARTIAL state |
|---|---|---|---|
| Hash set only | 60, 56, 87 | 128, 127, 105 | 516 KiB |
| With bitmaps | 38, 59, 40 | 68, 61, 46 | 292 KiB |

On the wire, a group's values are varints. Most groups have one, so that is shorter than the bitmap's 8 bytes.

## A wrong guess

A load factor of 0.25 was meant to save branch mispredictions. Against 0.5 it showed no consistent gain (`beam_health`
PARTIAL: 17.6, 14.5, 20.1 against 18.0, 12.6, 18.1 ns; `sky_hotspot` FINAL: 68, 61, 46 against 47, 63, 44 ns), so the
table uses 0.5.

## Cache misses and allocation

A correction replays 60 s of input at once, and operators were the largest part of its CPU time. The profile was led by
the first access to each state array, not by arithmetic: with 200 queries, a table leaves the cache between two ticks.

These figures come from a throwaway variant of `QueryBenchmark`: 28 queries of the four largest families, 16 s of
traffic, one scan per region, partial rows through `BatchCodec`, and C2 only for the operators and `core.batch`. Cells are
ms of CPU per second in the third pass. The machine was loaded, so only variants that ran side by side compare; each row
is one such run. A hash of the encoded results was the same for every variant.

| Change | Scans | Stages | Largest effect |
|---|---|---|---|
| Direct slots for a small INT key, one lookup per run of equal keys, constant window bounds | 367 to 329 | 88 to 79 | `brightest` scan 50 to 35 |
| Distinct bitmaps merged and exported without pair lists; no array for absent NULL counts or for "has a value"; panes and windows sized by their predecessor | 329 to 289 | 79 to 64 | `sky_hotspot` scan 175 to 149 |
| Packed integers without a `long[]` copy or `ByteBuffer` accessors; byte columns appended in bulk | 289 to 276 | 64 to 49 | `sky_hotspot` stage 37 to 26 |
| Filter output in arrays that the thread reuses (`ScratchArrays`) | 307 to 295 | 60 to 64 | `beam_health` scan 89 to 76, `brightest` 35 to 27 |
| Small batches deferred (two runs of each) | 234, 226 to 158, 168 | 48, 48 to 41, 48 | `sky_hotspot` scan 126, 121 to 67, 71 |

The second and third rows each bundle several edits that were not measured separately. Deferring costs memory: the
`sky_hotspot` PARTIAL state grows from 260 to 448 KiB. One 60-pane window of 2,995 groups fell from a median of 3.7 to
2.2 ms, and from 6.8 to 4.5 ms with C1 alone; `PaneTree` itself is unchanged.

These showed no gain above the noise, and were not kept:

- A limit of 4 or 64 direct slots per key instead of 16. Direct indexing alone barely helped the `sky_hotspot` scan (186 to
  175), because a sparse slot array misses the cache as a hash table does.
- Deferring from 128 groups instead of 1,024, or up to 256 bytes per group instead of 64.

`operator-tuning.md` has the later changes, which remove the filter's copy.

Not tried: interleaving a group's accumulators in one array, and testing the top-N threshold before the filter's copy.
`beam_health` gained least. Its regional tables fit the cache, so its time is the filter's copy and the exact sums.

## Figures of the chosen design

PARTIAL reads one region, and FINAL reads the output of all 12. The table predates the previous section. One later run
of both versions side by side, at a load average of 40, gave 99 against 47 ns for `sky_hotspot` PARTIAL, and 25 against
19 and 46 against 36 ns for the two top-N rows. The other rows did not improve; `beam_health` FINAL read 424 against
579 ns, which the 15 repetitions of the 60-pane window above did not confirm.

| Operator | Input rows/s | ns per input row | Bytes per partial row | Peak state between ticks |
|---|---|---|---|---|
| `beam_health` PARTIAL | 42,276 | 18, 21, 22 | 39.5 | 23 KiB |
| `beam_health` FINAL, 60 s | 3,000 | 409, 522, 431 | | 9.0 MiB |
| `sky_hotspot` PARTIAL | 9,808 | 59, 61, 58 | 24.4 | 260 KiB |
| `sky_hotspot` FINAL | 36,603 | 70, 65, 64 | | 0 |
| 50 ms windows, PARTIAL | 294 | 219, 117, 186 | 22.4 | 0 |
| 50 ms windows, FINAL | 2,605 | 80, 77, 79 | | 0 |
| Top 10 per second | 26,315 | 12, 13, 13 | | 3 KiB |
| Top 10 per second and site | 26,315 | 38, 33, 41 | | 11 KiB |
| `OVER` 10 s by cell, `AVG` and `MAX` | 26,315 | 547, 514, 535 | | 45 MiB |
| Sessions by cell, 2 ms gap | 26,315 | 251, 232, 245 | | 76 KiB |

A 50 ms pane costs 2 to 3 µs in all. `OVER` and sessions are not tuned, because Sky Watch gives them few rows. `OVER`
retains every input column, and up to as many expired rows as live ones.

## The traffic generator

With two `StrictMath.exp` and one `asin` per tuple, it took 236, 229 and 201 ns per tuple at a load average of 29.
Interpolating in tables of 3,072 quantiles took 148, 161 and 135 ns in alternate runs.
