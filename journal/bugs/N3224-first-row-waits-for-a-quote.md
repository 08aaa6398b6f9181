# N3224: With `--columns`, a valid first row with a quote blocked live input

Status: fixed

Found by a tester of the agent's fixes, a model, on real processes. It was a regression of [N3126](N3126-line-break-in-the-first-row.md), and in no release.

**Cause.** A row with tabs and the text `a,"b` has an open quote under the comma, so the reader waited for its end.

**Fix.** The reader does not wait if any delimiter yields all fields from the first line.

**Costs.** If the first line of a row with a line break happens to have one word per column, and its closing quote has not arrived, whitespace is selected, as before N3126. Pass `--delimiter`.

**Tests.** `FollowedFileTest.aFirstRowDoesNotWaitForAQuoteThatIsOpenUnderAnotherDelimiter`.
