# N3126: With `--columns`, a first row with a quoted line break was a bad row

Status: fixed

Found by the tester of clients and connectors, a model, on real processes. On a socket it affected the first row of each connection. 322e186d has it too.

**Cause.** The delimiter was selected, and the first row checked, by its first line alone.

**Fix.** If that line has an open quote, the rest of the field is read first. Unless that gives a field per column, the reader returns to the second line, so a title with one quote stays one bad row.

**Failed attempt.** Trying every delimiter on the joined lines: one under which the quote is no quote made a field of each line.

**Costs.** On live input, a first line with an unclosed quote waits for the next quote or marker, as a later one does.

**Tests.** `UnboundedInputTest.theFirstRowWithoutAHeaderMayHaveALineBreak`, `aTitleWithAnOpenQuoteIsOneBadRow` and `aLaterReaderGetsTheDelimiterFromAFirstRowWithALineBreak`. The last two guard the fix, and pass without it.
