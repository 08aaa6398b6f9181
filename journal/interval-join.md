# Interval join

## Problem

A tentative lane forks the join's state, so a fork must be cheap. Memory must follow the interval, also while a backlog is
replayed in large steps. Sky Watch has four shapes: a self-join on a Zipf key whose hottest value has 9% of the rows; a
self-join with no key and an expensive condition; a nearly silent stream against a dense one over 30 s; and an anti-join
whose right side is dense during storms.

## Design

- Each boundary turns the new rows of a side into an immutable chunk, sorted by hash bucket and then by time. The
  candidates of a probe are one contiguous range. A keyless join has one bucket, so the same structure is its time index.
  A reference table is a chunk in which every row has the same time.
- Four chunks of one level are merged into one of the next. A chunk is dropped when its last row expires, and is copied
  without its expired rows only if it reaches back two intervals.
- Of two chunks, the smaller probes the larger. Candidates are buffered 1,024 at a time and go through the same adaptive
  filter as a WHERE clause. Key equality is one more conjunct, so there is no code per key type.
- No row has a "matched" flag, which a fork would have to copy. ANTI and LEFT probe once, at the left row's deadline, and
  retain right rows for `upper - lower` instead of `-lower`. SEMI removes a left row when it emits it. These probes test 2, 8,
  32, ... candidates per round and stop at a match; SEMI continues only while a pair with an earlier result time is possible.
- `ANGULAR_SEPARATION(...) < r` adds the necessary conjunct `|decl1 - decl2| <= r + 1e-9`. Declinations beyond 90 degrees
  always pass it, so it never changes a result.

A mutable hash table with chains was considered and not built: a fork would copy or rebuild it, and a hot key's chain is not
contiguous.

## Measurements

The set-up is that of `expression-code-generation.md`, with 30 s of traffic that includes one storm. Each join gets the
filtered rows of all regions in one partition, with the lowest `snr` threshold and the longest interval of its
family. Cells are nanoseconds per input row, both sides counted, in three JVM runs.

| Join | Input rows/s | Peak state | Boundary every 50 ms | Every 1 s |
|---|---|---|---|---|
| `pair_coincidence`, ±200 ms | 9,265 | 165 KiB | 184, 152, 173 | 132, 105, 123 |
| `cone_coincidence`, ±500 ms | 1,133 | 51 KiB | 1,137, 817, 1,070 | 1,031, 725, 947 |
| `counterpart`, -5 s to 25 s | 1,523 | 689 KiB | 216, 159, 204 | 149, 118, 140 |
| `rfi_veto`, ±38 ms | 4,218 | 48 KiB | 59, 48, 57 | 66, 52, 65 |
| Anti-join to `known_sources` | 4,632 | none | 63, 50, 65 | |

The most expensive join takes 1.7 ms of CPU per second. `cone_coincidence` has about 320,000 candidates per second, at 3 to 4
ns each. Each row below removes one feature, with a boundary every 50 ms.

| Variant | `pair_coincidence` | `cone_coincidence` | `counterpart` |
|---|---|---|---|
| Chosen | 184, 152, 173 | 1,137, 817, 1,070 | 216, 159, 204 |
| No declination band | 150, 184, 194 | 1,669, 2,019, 2,051 | 444, 582, 589 |
| Cheap conjuncts in written order | 155, 203, 212 | 1,597, 1,951, 1,994 | 186, 198, 205 |
| No branch-free loops | 180, 134, 151 | 1,151, 814, 835 | 218, 166, 156 |
| No merging | 180, 157, 189 | 1,162, 834, 1,226 | 186, 137, 181 |

The band and the reordering each halve `cone_coincidence`, so both are kept. Branch-free loops gain nothing in joins,
because the first conjunct after reordering is selective.

Merging gains nothing on Sky Watch and costs `counterpart` about 15%. It is kept for long intervals. A keyed self-join over
±15 s with 194 input rows/s:

| Type | Merging | No merging |
|---|---|---|
| INNER | 595, 815, 545 | 6,710, 8,904, 6,421 |
| LEFT | 1,219, 1,552, 1,216 | 10,139, 14,355, 11,344 |
| SEMI | 2,799, 3,803, 2,915 | 9,689, 14,750, 10,059 |
| ANTI | 879, 1,037, 927 | 4,585, 7,192, 4,807 |

## Known costs

The first two were removed later; see `value-index.md`.

- A keyless join is quadratic in the rate, because the band is a filter and not an index. At ten times the rate,
  `cone_coincidence` has a hundred times the candidates. Using the declination zone as a derived key would fix that.
- A SEMI join visits every unmatched left row at each boundary that brings right rows.
- A LEFT join evaluates its condition once for the pairs and again for the unmatched test, and the other types may skip
  pairs. So a join's error count depends on the boundaries. Its output does not.
