# N212: a CSV export lost the spaces around a text

Status: fixed

The reader tester, a model, found it. After `export` and `ingest`, `' '` was NULL and `' a '` was `'a'`.

**Cause.** `ingest` trims unquoted fields, and the writer did not quote these.

**Fix.** The writer quotes text with surrounding whitespace.

**Test.** `CsvWriterTest.textWithSurroundingWhitespaceIsQuoted`.
