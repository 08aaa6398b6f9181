# N33: Abandoned rows were converted twice

Status: fixed

Found by a model that checked the code against public bug reports and library sources. 5.0 was read back as 0.005.

**Cause.** The file has converted values, and its reader applied `set` again.

**Fix.** Each line begins with the key `$australis_row`, and `ConvertedRows` reads such a file without `set`, `columns` and
`null`. An older file is recognized by its suffix `.abandoned.jsonl`.

**Costs and limits.** An older file that has been renamed cannot be recognized.

**Tests.** `UnboundedInputTest.convertedRowsAreNotConvertedAgain`.
