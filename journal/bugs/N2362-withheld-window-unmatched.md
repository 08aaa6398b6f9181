# N2362: Rows of a withheld window counted as absent

Status: fixed

Found by the clients tester, a model, in the fix of [N2024](N2024-frontier-taken-for-the-end.md), by comparing early results of random statements with final ones. The only row of the open window was reported as not its top row.

**Cause.** The runner removed the incomplete window, but the analysis of an enclosing join did not know that.

**Fix.** A grouping or partition by a window adds the same bounds in the analysis.

**Tests.** `OneShotCompletenessTest.rowOfAWithheldWindowDoesNotCountAsAbsent`.
