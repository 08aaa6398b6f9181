# The speed of text, files and Kafka

All figures are single runs on three cores of a machine with a load average of 60 to 120 on 32 cores. They show proportions, not rates.

## Decisions

| Change | Reason | Differential test |
|---|---|---|
| The log's digest hashes text by words (`SegmentDigest`, version 1) | The bytewise hash took 10 to 11% of a node's profile. `RowHash` keeps its values, since it makes partitions and alert ids. | `DigestVersionTest` |
| `JsonCursor` replaces Jackson in the block scanner, and predicts the next key | Scanning took 1.1 CPU-seconds per million bids, and takes 0.4. Jackson still reads any block that the scanner gives up on. | `BlockScannerTest` |
| `BacktrackingMatcher` precedes RE2/J | RE2/J took 61% in q21. A step budget keeps the time linear. `java.util.regex` has no such budget, and recurses per character. | `BacktrackingMatcherTest` |
| A backlog gets one boundary per 8 MiB | Each boundary syncs up to two state files. | |
| `export` encodes groups of rows on all cores | | `CsvWriterTest`, `InputCasesTest` |

## NEXMark

`benchmarks/nexmark/compare_throughput.py --runs 1 --heap 2g --configurations flink-kafka,kafka-r2` on 3 million events of
`generate_input.py`, with TaskManager heaps of 1.5 GiB, and q5 as the only warm-up. So Flink's q0 includes the warm-up of its sink.

| Query | q0 | q2 | q5 | q7 | q8 | q10 | q11 | q21 | Geometric mean |
|---|---|---|---|---|---|---|---|---|---|
| Flink, thousand events/s | 128 | 408 | 312 | 162 | 60 | 173 | 309 | 204 | |
| Australis | 212 | 213 | 215 | 171 | 26 | 191 | 245 | 196 | **0.83 times** |
| Flink, CPU-seconds per million | 22.3 | 6.5 | 9.2 | 16.4 | 42 | 13.8 | 8.5 | 13.5 | |
| Australis | 10.2 | 9.4 | 10.0 | 11.6 | 86 | 11.7 | 8.5 | 11.9 | 1.03 times the events |
| of which the nodes | 3.6 | 2.2 | 2.4 | 3.5 | 9.8 | 4.8 | 2.3 | 5.5 | |

The goal of twice Flink's rate is **not met**. 811f8c43 was not measured against this sink.

The new `ingest` process now takes half to three quarters of the CPU time, and more in q8. It costs about 9 CPU-seconds even for the
60,000 to 180,000 rows of a table of q8, while Flink's JVMs are warm. In its profile of q0, the JIT compilers take 39%, the fetching thread 30%,
the sending thread 15% and decoding 11%. With only the quick compiler and the serial collector, it took 5.6 instead of 7.4 CPU-seconds per million, which
was not adopted since long inputs were not measured. A source that runs in a node would avoid the start-up.

## Files

10 million rows of 7 columns, in seconds. The limit is ten times DuckDB's time, plus 2 s for input.

| | CSV | JSON Lines | Parquet |
|---|---|---|---|
| `ingest`; DuckDB's load | 11.6; 1.7 | 10.2; 1.5 | **9.3**; 0.34 |
| `run`; DuckDB's query | 5.6; 1.3 | 5.9; 1.6 | **6.3**; 0.30 |
| `export` of other rows; DuckDB's copy | 9.5; 6.2 | | 8.0; 1.8 |

Parquet input misses its limit. Of its 10 CPU-seconds, the JIT compilers take 3.5 and decoding 2 to 3, and `ingest` reads all files before it sends a row.
