# N425: A rotation counted as the correction of bad input

Status: fixed

Found by the operator tester, a model. The record had 20 of 40 rows when the new file's first row was not later than the old file's.

**Cause.** A rotation stored the same failure as a bad row.

**Fix.** It stores `ROTATED`, which supersedes no row. Input with another first row is its successor, whatever its time.

**Test.** `RotationTest.aSuccessorWithAnEarlierFirstRowIsNoCorrection`.
