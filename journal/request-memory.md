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

## Limits of this design

- The estimates are constants, not measurements of each object.
- Segments that cannot be merged (unaligned spans, a table without a stream column, one native segment per stream) cost one log
  entry each. An entry has a bit set as long as its stream's index, and a resend visits every entry of its span.
- The number of queries and tables of a cluster is not bounded by the heap.

## Tests

| Test | At b29907f |
|---|---|
| `RequestMemoryTest`, all three, on a node process with 256 MiB | The node exits with `OutOfMemoryError` during a request |
| `HttpApiTest.segmentsOfOneSpanKeepTheirOwnStreamsAndErrorPositions` | Guards the merge, which did not exist |
