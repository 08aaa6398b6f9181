# N128: a Parquet double became a different `REAL` beside a bad row

Status: fixed

- **Found by** the client tester, a model.
- **Symptom.** The values differed by one ULP, so the corrected file got `conflict`.
- **Cause.** A chunk with a bad row is converted through text. At the midpoint of two floats, a double rounds to even and its shortest text does not.
- **Fix.** A `REAL` column is always converted through text, which also gives the values of the same file as CSV.
- **Cost.** One formatting and one parsing per `REAL` value.
- **Test.** `ParquetInputTest.eachTypeIsReadExactly`.
