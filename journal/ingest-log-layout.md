# Layout of the ingest log

## Problem

A partition takes about 100 segments and 2 to 5 MB a second, and keeps them for seven days: 60 million entries, in a
256 MiB heap. Scans read by event time, but after an outage the log interleaves backlog with live segments. A cut-off
region adds an uncommitted tail of gigabytes, which must be readable and must take no memory.

## Decisions

The alternatives were weighed on paper and not built.

- **One entry per site and tick**, not per stream. Per-stream entries would be 50 times as many, with 7 rows each. The
  cost is that a resend which is cut differently must be compared and cut by the stream column.
- **The index is a footer of its chunk**, not a second file, so a truncation cannot leave a stale index. Memory holds a
  summary per chunk and the indexes of 16 chunks.
- **A summary has up to eight time spans.** With only a minimum and a maximum, each chunk written during a recovery
  would cover all the time between the backlog and the present, and each read would load all of them.
- **Two states instead of a queue of uncommitted entries.** One state is at the commit index and one at the end of the
  log. A commit reads the entries' headers from the chunk index again.
- **Offers are a second log.** Segments that are readable without being logged use the same chunk code, so a region
  without any primary also has flat memory. A read masks them by what the log covers.
- **Steps end at the time with the most trailing zero bits**, moved to a segment edge. Readers that start at different
  times then soon ask for the same spans and hit the same cached result. The cost is smaller steps.

## Measurements

One run in the simulation, on one thread of a busy AMD EPYC machine with the flight recorder on. Five sites sent 330
rows of nine columns every 50 ms, which is 33,000 tuples a second. CPU time includes the simulated network and disks.

| What | Result |
|---|---|
| Sources and three members together, healthy, after warm-up | 0.6 µs of CPU per tuple |
| From healing until a backlog of 120 s is acknowledged, at 10 Gbit/s | 1.25 s of simulated time; 1.2 s of CPU |
| `findStepEnd` and `read` over that backlog, first pass | 162 ns per row |
| Rows per step, with a limit of 16,384 | 8,878 |

The methods with the most samples were copies of byte arrays.
