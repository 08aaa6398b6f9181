# Tests of the documented limits

The goal: each limit is tested just below and just above, at the default heap, live and in a replay. Below it the result is exact. Above it
the request is refused or the query fails alone, with its reason. Only the first table and the limits of queries reach all of that. The new tests found
[N350](bugs/N350-array-text.md), [N351](bugs/N351-reference-table-memory.md) and [N352](bugs/N352-limits-misstated.md).

## Data: a process with a heap of 256 MiB, live and in a replay

All are in `DataLimitTest`. Its cluster has one node, and the replay is a query with `start = 'earliest'`. `ReplicatedLimitTest` replicates the
segments of the first two rows to three such processes, and replays them after all were killed.

| Limit | Below | Above | Test |
|---|---|---|---|
| Segment and row: 16 MiB | At the limit | 1 byte more | `segmentAndRowHaveAtMost16Mebibytes` |
| Batch: 4,194,304 rows, 8,388,608 values | At the limits | 1 row more | `segmentHasALimitedNumberOfRowsAndValues` |
| Input of one timestamp: 32 MiB | At the limit | 1 row more | `inputOfOneTimestampHasAtMostAnEighthOfTheHeap` |
| Columns: 1,000 of a table, 8,192 of a result | At the limits | 1 more | `tableHasAtMost1000ColumnsAndAResult8192` |
| Computed text: 1 MiB, in seven functions | At the limit | 1 or 2 bytes more | `computedTextOfOverOneMebibyteIsNull` |
| Computed text of a row: 32 MiB | 24 MiB; the quota is 29 MiB | 33 MiB | `rowWithOver32MebibytesOfComputedTextFailsItsQuery` |
| `ARRAY_AGG`: 32 MiB | 24 MiB, read over HTTP | Just over; 180 MiB of JSON; twelve arrays | `arrayOfOver32MebibytesFailsItsQuery`, `arraysThatExceed32MebibytesTogetherFailTheirQuery` |
| State of a lane: 1/8 of the heap | 15 MB of distinct values. 26 MB count as 34 MB, and fail. | 34 MB | `stateBeyondAnEighthOfTheHeapFailsItsQuery` |
| Reference table: 4 MiB; all: 1/4 of the heap | 3 bytes less; 96% | 1 byte more; 105% | `referenceTablesAreLimitedInEncodedSizeAndInMemory` |

The Java client refuses the oversized segments before it sends them. Only `SegmentSizeTest` reaches a node's own refusal.

## At the limit and 1 above it

| Limit | Test | Not covered |
|---|---|---|
| 65,536 streams | `StreamLimitTest`, live and in a replay on a process with 256 MiB | Replication |
| HTTP: request line, headers, body, values, segments before and after merging, stream names | `HttpLimitTest`, on a process with 256 MiB | No query reads the rows. |
| Window, gap, frame and join bound; `HOP`, `CUMULATE`; `ROWS`, `LAG`, `LEAD`; `LIMIT`; grouping sets; select list; tokens and nesting of a `SELECT`; 300 items; levels of an expression; length of a pattern | `StatementLimitTest`, row by row and in one step; `QueryLimitTest`, live and in a replay on a process with 256 MiB | Each has two input rows. |
| N of a top-N. A larger one is an ordinary ranking, and not refused as the docs said. | `StatementLimitTest` | A node and its heap |
| 1,000 tokens, 256 sites of a token | `TokenLimitTest` | A node and its heap |
| Characters and statements of a script; names of streams and sites | `StatementLimitTest` | Only parsed. `RequestMemoryTest` sends a script of 16 MiB. |
| Line of a file; title lines | `InputReaderTest` | |

## Older tests: not at the exact boundary, or with a smaller limit

These were matched by their names and assertions on messages, and not all were read in full.

| Limit | Test |
|---|---|
| Stable state of all fragments | `MemoryQuotaTest`, on a process with 256 MiB |
| Scans, tentative lanes, recomputations | `LaneMemoryTest`, `NodeMemoryTest`, simulated at 64 MiB |
| Event streams' results; requests in progress; tables, views and queries of a cluster; uncompressed catalog; a script's results and schema changes; tokens of a statement | `RequestMemoryTest`, on a process with 256 MiB |
| Segment with filled stream values | `SegmentSizeTest` |
| Input and output of a step; divided batches and messages | `WideRowStepTest`, `StepSizeTest`, `LargeResultTest`, `LargeMessageTest` |
| 500,000 terms; 16 MiB of a plan | `PlanSizeTest` |
| 1,200 operations of an expression | `GeneratedCodeTest` |
| Frame, handshake, connections, sessions | `TcpTransportTest`, `MalformedFrameTest`, `ConnectionLimitsTest`, `SessionAuthenticationTest` |
| HTTP request line, bodies in progress, 64 event streams | `HttpServerTest`, `HttpApiTest` |
| Tentative rows of alerts; rows held for sorting; free disk | `AlertStoreTest`; `RowSorterTest`; `SegmentAdmissionTest` |
| 24 MiB of the compressed catalog; 32 MiB of a transaction | `CatalogLimitsTest`; `LargeValueTest` |
| 64 MiB and 25 MiB of a message | `LargeMessageTest` |
| 1,000 HTTP connections | `HttpServerTest` |
| 250,000 unacknowledged segments, 16 GiB of a spool; 1,024 senders; 1,000 nodes of a local cluster | `SourceQuotaTest`; `ListenCommandTest`; `LocalClusterOptionsTest`. They check only the count or option. |
| 1,000,000 remembered alert ids | `AlertStoreTest` |

## No test found

- 1,000 levels of a plan's JSON, 32 MiB of a `LATERAL` sort key.
- The HTTP timeouts.

## Slow near the limits

One segment of 4,194,304 rows takes about 2 s for a live run and a replay. Each step of a replay, or of segments that overlap, reads each whole
entry again, so that time is still quadratic. Before [N353](bugs/N353-decoded-segment.md) was fixed, six overlapping segments of a million rows took 70 s; that was not measured again.
