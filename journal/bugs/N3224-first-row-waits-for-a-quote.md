# N3224: With `--columns`, a valid first row with a quote blocked live input

Status: open

Found by a tester of the agent's fixes, a model, on real processes. It was a regression of [N3126](N3126-line-break-in-the-first-row.md), and in no release.

**Cause.** A row with tabs and the text `a,"b` has an open quote under the comma, so the reader waited for its end.

**Fix.** The reader does not wait if any delimiter yields all fields from the first line.

**Costs.** If the first line of a row with a line break happens to have one word per column, and its closing quote has not arrived, whitespace is selected, as before N3126. Pass `--delimiter`.

**Remains.** The valid row is fixed. A bad first row whose quote never closes still blocks live input until the next line with an odd number of quotes, a marker or 1 MiB, as any later row does. 322e186d skips it with `--on-error skip`. Until more input arrives, it cannot be told from a valid row with a line break.

**Rejected.** Reverting N3126 would reject a valid row of each connection, whereas this wait needs invalid input and delays the other rows without dropping them. A timeout would reject the valid row of a slow writer.

**Tests.** `FollowedFileTest.aFirstRowDoesNotWaitForAQuoteThatIsOpenUnderAnotherDelimiter`. `aFirstRowWithAnUnclosedQuoteDoesNotBlockLaterRows` is expected to fail.
