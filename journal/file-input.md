# File input

## Problem

`run` and `ingest` must read files as users save them, name the line of every bad row, copy that row to a rejects file, and pass
on a line of a growing file as soon as it is complete.

## Options

| Option | Outcome |
|---|---|
| FastCSV 4.1.0 over the whole stream | Source read, not run. Its strict parser accepts an unclosed quote at the end of the input, so the rest of a file would become one field without an error. |
| Jackson CSV over the whole stream | Not built. It would parse on one thread, and the rejects file needs each record's original text. |
| Cut records on one thread and convert chunks on a pool; Jackson splits the records that have quotes | Chosen. The reading thread had 51 of 1,083 profile samples. |

The header is found by the table's column names, not by statistics over the file. One rule then covers titles, delimiters and
commented headers, and a wrong choice cannot go unnoticed, since every column must be named. A line above the header that converts
to a row is an error, because skipping it would lose data.

123 variants of one CSV and one JSON Lines sample gave no misread and no crash. Of the 25 rejections, month names, dotted dates,
`NaN` and trailing commas in JSON were made acceptable. `17/09/2019` stays refused although that value is certain: `03/09/2019`
in the same file is not, and `--on-error skip` would then keep only some days of each month.

## Speed

5 million rows of 7 columns, 342 MB, through `run`, alternately, on 32 cores with a load average of about 80. Under that load the wall
times (3.9 to 8.3 s) do not separate the versions, so the table gives user CPU seconds.

| Version | In time order | Shuffled |
|---|---|---|
| First | 18.7, 16.7, 22.4 | 23.4, 18.4, 25.8 |
| Direct parsing of integers, short decimals and canonical timestamps; each sorted run caches its next time | 12.8, 12.2, 11.8 | 13.9, 14.4, 16.7 |

Two thirds of the samples had been in conversion, led by the timestamp's regular expression, `BigDecimal` for integers, and
`Double.parseDouble`. The ordered file shows the parsing change nearly alone, since its merge hardly uses the heap. The cached time had
no separate run; its getter had 8% of the samples on the shuffled file.

Wrong guess: a first run's 22 s of system time suggested heap growth. The same command later took 4 s of system time, and the Parallel
and Serial collectors and huge pages were all slower in wall time (7.1 to 8.4 s against 5.4 s, one run each), so G1 stays.

`ingest` of the shuffled file into 100 streams of a 3-region cluster took 8.7 s (28.7 s of user CPU) before the change and 27.8 s
(17.9 s) after it, one run each. The machine's load dominates those wall times. The MeerTRAP file took 6.1 s.

Sorting is in memory, in columnar form. An external sort is not built: input in time order streams through standard input without a limit.

## Resuming without local state

`ingest` stores nothing. A stream's first segment begins at its committed frontier or at its first row, whichever is earlier. New input
then continues the stream, and the cluster compares repeated input with what it holds. Skipping the rows below the frontier would be
faster, but would silently drop a different file that overlaps. The command waits for the comparison before it sends past the frontier,
so that a conflicting file cannot append to a stream or close it. Whether a row is late depends on the input alone, never on the clock,
so a rerun sends the same rows.

## One columnar path for every format

Only plain CSV went from bytes to columns. Now each format scans into one assembler, which also evaluates `set`. The table gives user
CPU seconds of `run` on 5 million rows of 9 columns, alternately, with 4 processors of a machine that other work loaded. A file of
1,000 rows takes 2.4 to 3.1 s in every format.

| Input | Before | The assembler alone, one run | With the second change | That change |
|---|---|---|---|---|
| CSV | 7.2, 7.3, 7.6 | 8.4 | 7.4, 7.8, 7.5 | None |
| Whitespace | 10.8, 9.7, 12.6 | 8.3 | 7.5, 8.2, 9.0 | None |
| JSON Lines | 16.3, 15.8, 17.7 | 14.1 | 12.3, 12.6, 13.2 | The line cutter ignores quotes |
| `set` with MJD and coordinates | 19.2, 21.8, 23.4 | 16.4 | 9.9, 11.3, 11.0 | `hh:mm:ss.s` is parsed without a regular expression |
| Parquet | | 8.8 | 7.7, 8.6, 8.1 | Snappy is called directly |

CSV pays about 3% for the shared code. JSON Lines is now the slowest; a hand-written scanner was not tried, since it would have to
accept exactly what Jackson does.

Into a cluster, every format takes 8 to 13 s for 4 million rows, so parsing is not the limit there. The cost per segment of naming
3,000 streams is a guess at the cause, not tested. On a machine with a load average of 100, an unpaced source overloaded the starved
nodes: Kafka fell to 80,000 rows/s, and TCP input once went 41 s without an acknowledgement. Every result was right. The cause of that
pause was not found. HTTP segments, timed once under that load, took 8.9 s for 1,000 rows and 98 s for 4 million; they are not tuned.

## Variants of real files

242 variants of five samples gave one kind of silent misread: with `null = '-9999'`, the spelling `-9999.0` was read as a value. A
numeric marker now matches any spelling. A title line in a file without a header chose the delimiter for all rows; it is now one bad
row. NUL bytes before the header are reported as an encoding error, which names UTF-16.
