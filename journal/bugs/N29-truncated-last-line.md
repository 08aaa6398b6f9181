# N29: A killed producer's last line was committed

Status: fixed

Found by the connectors tester, a model. The record had id 100 instead of 1000430.

**Cause.** The end of a pipe ended a line.

**Fix.** An unterminated last line of a pipe fails `ingest`, also with `--on-error skip`, and the held rows stay in the spool. A
complete JSON object and a regular file are exempt.

**Costs and limits.** `cat FILE | ingest` fails for a CSV file without a final newline. A kill exactly at the end of a line still
looks like the end of the input.

**Tests.** `SpooledRowsTest.aTruncatedLastLineOfAPipeIsNotSent`.
