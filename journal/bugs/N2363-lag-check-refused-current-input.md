# N2363: The check for a lagging stream refused statements although none lagged

Status: fixed

Found by the clients tester, a model, in the fix of [U21](U21-named-span-without-its-rows.md). A temporal join failed while a version was dated in the future, and so did a join with a finished record. No release had it.

**Cause.** Every later row of every table counted as hidden, and the end of a finished record was a guess.

**Fix.** Rows ahead of the clock do not count, nor do those of a right input that only qualifies left rows. If another table lags, the hidden span is read up to its first selected row.

**Tests.** `OneShotCompletenessTest.rowsThatYieldNoOutputOrAreAheadOfTheClockAreNoLag`.
