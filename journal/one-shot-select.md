# One-shot SELECT

Even `SELECT 1` was refused, so nobody could look at a table, test a filter or search a record without a second database.

## The planner

| Option | Verdict |
|---|---|
| Embed DuckDB | Not built. Its functions, NULL order, failures and sums differ, so a back-test would not equal the record. |
| Batch operators beside the streaming ones | Not built. Every aggregate, frame and join would exist twice. |
| Run each largest continuous part as a continuous query, and give any other operator its finished input as a table whose rows have one time | Chosen. The only new operator is the final sort. |

Planning is lazy, so a scalar subquery is a literal, and a collected join input gives the other input time bounds, before the next part is planned.
Both then prune by time. The price is that there is no static plan for `EXPLAIN`.

The first 400 random queries had 4 differences from DuckDB, with one cause: a temporal join over a finished input lost the filters of its versions.
The next 5,200 had none.

Reading a record's time columns from its stored plans exposed an older bug. Shared panes make each aggregate's argument NULL outside its filter, so the analysis
lost `MAX(ts)`, and a query that joined on it could be created but not described.

## Completeness

A stream that lags does not fail a statement: a dashboard asks for "until now", which is always beyond the frontier, and any threshold between that and a fault
would be a guess. The message names the time and the stream. A hole, an unreachable region or a named time that is trimmed does fail it.

Records are fetched from their replicas directly. A subscription would decode, sort and spool every row on the event loop.

## Protocols

The PostgreSQL protocol shares the HTTP port, since its first byte is zero. A port of its own would have changed `cluster.yaml` and every firewall.
The catalog queries of psql and JDBC are translated by tokens, not recognized by their text. The JDBC driver 42.7.15 writes `OPERATOR(pg_catalog.~~)` for `LIKE`.

An HTTP failure after the first rows leaves the JSON unfinished. A valid document with an error field would look like a whole result to a careless client.

## Speed

Three nodes of 256 MiB on 3 threads of a saturated machine. The load differed between runs, so only large ratios mean something.

| Change | Before | After |
|---|---|---|
| A cone search selects its band of declinations; members report progress by groups of streams, instead of one JSON status per stream that the event loop decodes; the benchmark stores segments of 50 ms, as live sources do, instead of 500 ms. They were not timed separately. | Around an alert: 327 to 470 ms | 133 to 186 ms |
| The last two of those | Back-test of 8.1 million rows: 0.80 to 1.07 s | 10.0 million: 0.53 to 0.71 s |

With segments of 500 ms, 90% of a back-test's samples were in the members' log reads, and 37% of those cut segments at the ends of steps. That cost remains for
bulk loads. Checksums took 17%. At 0.2 µs of CPU per row, 240 million rows would take about 47 core-seconds; that was not run. A record is decoded by one thread.

Ten statements that exceed the quota or run very long, each sent six times at once to one node, caused no `OutOfMemoryError`. They did cause full collections of about 50 ms.
