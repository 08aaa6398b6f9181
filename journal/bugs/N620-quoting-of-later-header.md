# N620: A later header did not change the meaning of `""`

Status: fixed

A model suspected it from the code, and the test reproduced it. In concatenated CSV files, an empty string became NULL, or the reverse.

**Cause.** A header with the same names kept the first file's format, although its quoting decides what `""` is.

**Fix.** `DelimitedFormat.hasSameFields` compares that too.

**Test.** `InputReaderTest.eachHeaderOfConcatenatedFilesDeterminesItsEmptyStrings`.
