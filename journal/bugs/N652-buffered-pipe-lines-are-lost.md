# N652: Without `--rejects`, a pipe agent that fails loses its buffered lines

Status: fixed

- **Found by** the clients tester, a model. It is the remainder of N581.
- **Symptom.** An agent fails at an unclosed quote. After its restart, the record lacks the two valid rows that followed the quote.
- **Cause.** At an unclosed quote or an unknown format, the agent has already consumed the lines from the pipe, and keeps them only in `--rejects`.
- **Fix.** None. Leaving the lines of an unknown format in the pipe failed every restart and blocked the producer (N661).
- **Test.** `FailedPipeTest.theValidLinesAfterAnUnclosedQuoteAreKeptWithoutARejectsFile`, expected to fail. It covers only the quote.

**Closed** by [the redesign](../agent-continuity.md). An unclosed quote in live input is one bad row, and every unparsed line goes to a file. `FailedPipeTest.theValidLinesAfterAnUnclosedQuoteAreKeptWithoutARejectsFile`.
