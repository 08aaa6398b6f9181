# N811: loading a 32-bit float differed from `CAST`

Status: fixed

| Input | Was | Cause |
|---|---|---|
| A Parquet `FLOAT` 4206.9 for a `DECIMAL` or `VARCHAR` | 4206.899902 | It was widened first. |
| A Java `Float` 2^40 for a `BIGINT` | 1099511600000 | Its shortest digits were parsed. |
| A pandas sparse `uint64` above 2^63 | Negative | The dtype's name did not begin with `uint64`. A sparse `float32` had the first fault too. |

Each now converts as `CAST` does. `set` reads fields as text, and no one text is right for both a `DOUBLE` and a `DECIMAL`, so it keeps the lossless one.

**Tests.** `ParquetInputTest.eachTypeIsReadExactly`, `ValuesTest.floatKeepsItsIntegerValue`, `test_sent_values.py`.
