# K17: an exported empty string was read as NULL

Status: fixed

It was known from the project's docs. A review by a model also found that CSV output left `+1+1` and `-A3*2` unescaped.

**Cause.** The reader ignored whether an empty field was quoted. The pattern for formulas knew no arithmetic or cell references.

**Fix.** `""` is an empty string in a `VARCHAR` or `BINARY` column. Writers that quote every field write NULL that way, so it stays NULL
below a fully quoted header. Lines with such a field take the slower record-by-record path. Signed text with an operator or a name is
escaped.

**Test.** `InputReaderTest.quotedEmptyFieldBelowAnUnquotedHeaderIsAnEmptyString` and `CsvWriterTest`.
