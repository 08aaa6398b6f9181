# N2361: Rows of an open session counted as belonging to none

Status: fixed

Found by the clients tester, a model, in the fix of [N2024](N2024-frontier-taken-for-the-end.md), by comparing early results of random statements with final ones. `NOT EXISTS` against `window_start` returned the 3 rows of the last burst.

**Cause.** The start and the rows of a session had the complete span of its input, although the open session is withheld and can begin arbitrarily early.

**Fix.** The analysis reads the input once more to find the earliest open session, and ends the span there. Omitting all unmatched rows, or refusing the statement, would have made it useless on a live table. `CLUSTER` subtracts its maximum duration.

**Cost.** A second read of the sessions' input for such a statement.

**Tests.** `OneShotCompletenessTest.rowOfAWithheldWindowDoesNotCountAsAbsent`.
