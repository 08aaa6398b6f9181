# The Python client

## Problem

Astronomers' pipelines hold candidates in DataFrames and astropy tables. The goal is 400,000 rows/s sent and 100,000 received, with
the same alert lifecycle as in Java.

## Choices

The rejected options were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Protocol | HTTP: the node does the failover between members and merges the replicas. | The binary protocol needs sessions, feeds and version choice a second time. A JVM subprocess needs a JDK beside each notebook. |
| Request body | JSON with Base64 columns, validated by the code that validates rows. | An object per row costs a Python call per value. Arrow adds a large dependency and off-heap memory to each node. |
| Lifecycle | A second implementation, on SQLite, held to the Java one by `lifecycle-cases.json`. | On the node it would be written once, but its state must survive that node and commit with the subscriber's acknowledgement. |

## Throughput

`python/benchmark.py`: 2,000,000 rows of 8 columns in frames of 100,000, six nodes with TLS, and a query that copies every row. Other
work kept the 32-thread machine at a load average of 40 to 150, so the rows of this table differ in more than the code. Thousands
of rows/s, three runs each:

| Version | CPU priority | `send_rows` | `read_dataframe` | `subscribe_events` | `subscribe_alerts` |
|---|---|---|---|---|---|
| One request at a time, `json`, a `pd.Timestamp` call per value | raised | 288; 267; 330 | 117; 121; 125 | 48; 54; 53 | 29; 31; 36 |
| Four requests at a time, `orjson`, timestamps in bulk | normal | 136; 335; 340 | 105; 86; 58 | 69; 70; 69 | 43; 50; 44 |
| The same | raised | 361; 448; 503 | 137; 120; 118 | 72; 89; 73 | not run |

By itself, in CPU time per row: `orjson` cuts parsing from 5.0 to 1.95 µs, and bulk conversion cuts each timestamp from 4.26 to
0.97 µs. A query with a `DECIMAL` keeps `json`, since `orjson` would round it to a double. Sending 2,000,000 rows takes 0.8 to 0.9
CPU seconds in Python, and 1.5 to 2.5 on the busiest node's event loop.

With a state file, `subscribe_alerts` syncs once per alert: 1,575 to 2,190 alerts/s at raised priority.

## Decoding events

Per row of a 1,000-row event, `orjson` takes 1.4 µs, each of the two timestamps 1.0 or more, the other columns 0.5 and the `Row` 0.2. A column that
equals the result time now shares its `pd.Timestamp`. Decoding fell from 6.7-6.9 to 5.3-5.4 µs per row, and with 20,000-row events from
9.0-9.9 to 7.1-8.1. Disabling the cyclic collector saved about a quarter in the profile, but that setting belongs to the application.

`subscribe_events` in thousands of rows/s, alternately on an idle machine:

| Commit | First repetition | Second repetition |
|---|---|---|
| 9fa08bb, before | 121; 115; 130 | 128; 147; 131 |
| d6c80f8, after | 147; 136; 149 | 146; 156; 155 |

The medians gain about 20%. The earlier miss of 100,000 was due to the machine's load: the old code also meets the goal when idle.

## A wrong assumption

`Table.to_pandas` looked like the way to accept astropy tables. The round-trip test showed that it turns a masked 2^53 + 1 into 2^53,
which would corrupt catalogue ids. It also takes a `Time`'s digits in the time's own scale, so TAI would arrive 37 s late. The client
converts those two kinds of column itself.
