# Silent wrong values

## Problem

Six small inputs gave a wrong value with exit status 0 at b29907f. Each stood for a kind, so the binder, the engine's functions and
the input reader were read for more of the same.

| Kind | At b29907f | Now |
|---|---|---|
| Cast without a unit | Epoch milliseconds as `BIGINT` became `1970-01-01T00:29:59.366400Z`. | Refused in both directions, and for intervals. |
| Precedence | `'cell-' \|\| 2 + 1` was NULL, and `1 + 2 \|\| '0'` was 21.0. | Refused without parentheses. |
| Decimals | `MAX - MIN` of two `DECIMAL(18, 13)` was 0.0, and their `SUM` NULL. A literal of 19 digits was a `DOUBLE`. | Exact to 38 digits. |
| Text literal | `DECIMAL` 1.23 equalled `'1.234'`, because the literal was rounded first. | False. |
| Numbers in `set` | `0.29 * 100` stored 28. `FROM_MJD(jd - 2400000.5)` lost microseconds. `GREATEST` of 9.5 and 12.0 was 9.5. | Exact; an error that asks for a `CAST`. |
| Domains | `HMS_TO_DEG('12d30m00s')` was 187.5. `ANGULAR_SEPARATION` took a declination of 128.8. `POWER(-8, 0.5)` was NaN, which passes every lower threshold. | 12.5; failures. |
| Null markers | `-99.99` and `1e20` did not match a Parquet float, `nan` no NaN, and no timestamp matched as people type it. | Compared in the field's type. |
| Headers | After a second header in another order, columns were swapped: silently if it was a comment, or with `--on-error skip`. | The header applies, or stops the input. |
| Quoting | Quotes stayed in whitespace-delimited fields. | RFC 4180. |

| Test | Cases that failed at b29907f |
|---|---|
| `InputCasesTest` | 13 of 16 |
| `ConversionTest` | 27 of 40 |
| `WideDecimalTest` (every digit against DuckDB) | 22 of 25 |
| `AssignmentsTest` | 23 of 35 |
| `DelimitedInputTest` | 23 of 25 |
| `JsonInputTest` | 14 of 14 |
| `PrecedenceTest` | 1 of 1 |

`RandomQueryTest` could not have found the decimal faults: it compares 11 digits, and its only decimal column has 6.

## Decimals

| Option | Verdict |
|---|---|
| Let a sum use all 64 bits | It passes the two-row example, and overflows at the 16th MJD. Not built. |
| A fifth physical type of 128 bits | Every operator, codec and hash would change, and so would the stored formats. Not built. |
| Widen every result to 38 digits, as DuckDB and Flink do for `SUM` | `COUNT(*) * 0.5` and sums of prices would leave the 64-bit path and change their type. Not built. |
| 16 order-preserving bytes, only where the result was a `DOUBLE` or had few integer digits | Chosen. Grouping, sorting, joins and codecs treat them as any byte string. |

Table columns keep their limit of 18 digits, so admission and the ingest log are unchanged.

## Numbers in `set`

Reading each field as `DECIMAL(38, 18)` would round a flux of 1e-30 to zero, and refusing arithmetic without a `CAST` would break
`beam = id + 1`. Intermediate results therefore have a decimal type without a fixed scale. It is used only for columns that are exact,
so that NaN still reaches a `DOUBLE` column.

## Precedence

Calcite and Flink bind `||` as tightly as `*`; DuckDB and PostgreSQL below `+`. Adopting DuckDB's rule would silently change stored
views, which are parsed again for each new query. A refusal changes no value.

Reading the precedence table suggested that `||` was the only difference. `PrecedenceTest`, which compares every pair of 18 operators with
DuckDB, found a second: `TRUE IS DISTINCT FROM FALSE < FALSE` was false here and is true there.

## Headers

Blocks of lines are converted in parallel, so a header must be found while lines are cut. A line with more numbers than the current
header is a row, which the first bytes of most rows show. Only other lines are parsed as a header. Checking only rejected rows was
considered: it misses tables of text, and a converter cannot change the blocks that were cut after its own.

## Cost

User CPU seconds of `run` on 2 million rows, alternately, on 3 processors of a machine with a load average of 35. They show only large changes.

| Input and query | b29907f | Now |
|---|---|---|
| CSV whose first field is text | 4.3, 3.8, 3.8 | 4.4, 4.2, 4.4 |
| JSON Lines | 5.5, 5.3, 5.6 | 5.5, 5.3, 7.2 |
| CSV with `beam = beam + 1, dm = dm` in `set` | 5.2, 4.3, 5.4 | 7.4, 7.5, 7.4 |
| A filter on the difference of two `DECIMAL(18, 13)` | 5.0, 4.3, 4.8 | 5.7, 6.0, 5.4 |

121 variants of one CSV and one nested JSON sample gave no misread and no crash. Each of the 19 rejections names its cause.

## Input that was refused

Nested fields, indented JSON, a repeated commented header, U+2212, a schema registry's prefix and keys that differ by case are now read
(`InputCasesTest`, `JsonInputTest`). U+2212 is replaced by the reader and in `set`, and not by the number parser, because that would change
the result of `CAST` in stored plans. A nested field needs no JSON function: its path is its name, so CSV that pandas has flattened, JSON and
Parquet share one `set`.

## Stored queries

A query is stored with its plan and is never planned again, so a refusal or a new type cannot stop a node, and its checkpoints keep
their layout. The first plan was to correct the four changed functions in place. That is unsafe: after an upgrade, replicas replay from
different checkpoints, and a query stops when their digests differ. So the corrected functions have new names in the stored plan, and the
old names keep their results. `StoredPlanTest` continues a plan and checkpoints that b29907f wrote.
