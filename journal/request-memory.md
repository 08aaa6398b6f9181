# The memory of requests

## Problem

Limits counted bytes on the wire, and the heap holds objects.

| Request | Why it ended a 256 MiB node |
|---|---|
| 600 segments per HTTP request, resent after each 503 of a 30 s split | Each segment was a pending object, a log entry and, at each resend, a comparison that visits the other 599. A cancelled segment stayed in the sender's map of receipts until the split ended. |
| A 2.4 MB `INSERT`, 100,000 `CREATE STREAM`s | The lexer built every token first, at over 100 bytes each. |
| 2,000 one-row segments of a table with 1,000 columns | Each segment had its own batch, with 16 slots per column. |
| A 64 MiB message of the native protocol | It was buffered, copied and decoded before any limit applied. |

## Decision

1. **Reserve the heap size.** `MemoryBudget` is a share of the heap from which a request reserves its estimated size, or gets
   `unavailable`. An idle budget admits any one request, so a request within its limits never fails for good. There are five: parsed HTTP requests and
   responses, scripts, listings of `SHOW`, status requests, and partly received client messages. One common budget would let a script that waits for
   the catalog refuse segments.
2. **Merge.** The single-stream segments of a request that share a span and region travel as one. A refused merged segment is
   bisected, so the error still names `segments[i]`. Sending the parts singly after a refusal would cost 30,000 log entries.
3. **Keep nothing after a 503.** Cancelling removes a segment from every map. Joining a resend to its first attempt by a hash of the
   body was considered and not built: it holds each request for the whole split, and a merged resend costs one comparison.
4. **Lex lazily**, and limit statements, tokens, results and streams.
5. **Bound the log's loaded indexes in bytes.** With one native segment for each of 30,000 streams, their bit sets took 142 MB of a
   live heap of 196 MB. They now take 55 MB of 108 MB, and a round of 30,000 segments takes about as long as before.

## Measurements

Single runs on a loaded machine, so the times show only the order of magnitude. One node with a heap of 256 MiB:

| Load | Result |
|---|---|
| 65,536 streams, a query, `status` and `SHOW STREAMS` | 82 MB live. This is the limit on streams. |
| 2,000 `CREATE QUERY` in one script | 5.5 s, 42 MB live |
| Eight clients that each send two 16 MB segments at once | All acknowledged, but after 50 s: a connection whose message does not fit the budget is closed, and backs off |
| 200 concurrent native `SHOW STREAMS` of 30,000 streams | Ended the node while only the script's text was reserved. A script with `SHOW` now reserves for its listing. |

Six nodes, 600 streams, five HTTP requests per second, each resent after a 503, and a split of 30 s:

| Segments of a request | Stable again after healing |
|---|---|
| One for all streams | 0.5 s |
| One per stream | 0.4 s. At b29907f both ingest nodes exhausted their heap. |
| One per stream, with 600 different spans, so that none is merged | 12.5 s |

A client checks the size of its own request. The node's refusal alone was not enough: it closes a connection on which data is still
arriving, and in one of four test runs a refused native script was reported as `unavailable`, probably because the reset discarded the refusal.

## The catalog, and resends

The catalog's limit of 24 MiB counted compressed bytes, and the heap holds decoded entries. Single runs on a loaded machine, with 256 MiB:

| Load, before the limits | Result |
|---|---|
| Simple queries, 2,000 per script | About 9 kB each. `OutOfMemoryError` at 22,000. |
| Tables of 1,000 columns | 100 kB each. 237 MB live at 2,200, where the run ended. |
| Tables of 3 columns | 114 MB live at 62,000, and a script of 2,000 took 10 s instead of 0.5 s |

Counts alone do not bound wide tables or large plans, and a size alone does not bound the cost per replica or per statement. So
`CatalogLimits` has both: 5,000 queries, 2,000 tables, 2,000 views, and uncompressed JSON of a tenth of the coordinator's heap.

With 30,000 streams and the catalog at its limits, 114 to 122 MB were live. Fifteen clients then sent all five kinds of request at once. The node
survived, but the requests of 15 s took 52 s, and it did not answer three native clients within 15 s. The cause was not established;
the machine had four runnable threads per core, and the heap was nearly full.

A resend of unmergeable segments was quadratic, since each comparison visited every entry of its span. A chunk now has an index by stream,
which the first resend builds.

| Segments of one request | 1,000 | 2,000 | 4,000 | 8,000 |
|---|---|---|---|---|
| Two resends before, in seconds | 0.10, 0.07 | 0.19, 0.14 | 0.49, 0.52 | 2.24, 3.37 |
| After, at twice the machine's load | 0.32, 0.20 | 0.48, 0.42 | 0.59, 0.26 | 0.39, 0.31 |

## Limits of this design

- The estimates are constants, not measurements of each object.
- Segments that cannot be merged (unaligned spans, a table without a stream column, one native segment per stream) cost one log
  entry each. An entry has a bit set as long as its stream's index. A resend still visits every entry of its span that has over 8 streams, and
  every digest of a trimmed span.
- The catalog's limit follows the heap of the coordinator, so it does not protect a node with a smaller one.
- The caches of ingest partitions and the state of queries are bounded each, not in sum.

## Tests

| Test | At b29907f |
|---|---|
| `RequestMemoryTest`, the three tests of requests, on a node process with 256 MiB | The node exits with `OutOfMemoryError` during a request |
| `RequestMemoryTest`, the tests of the catalog's limits; `SegmentLookupTest` | Written after the measurements above, and not run without the fix |
| `HttpApiTest.segmentsOfOneSpanKeepTheirOwnStreamsAndErrorPositions` | Guards the merge, which did not exist |
