# N2072: A followed file that was replaced by a longer copy had its held rows recorded twice

Status: fixed

Found by the connectors tester, a model, on real processes. A file of 300 rows gave 350.

**Cause.** The copy counted as the successor of a rotation, so no overlap was checked.

**Fix.** A successor with the same first row, with the same times up to the third distinct one, or with two different rows from the first or last MiB of its predecessor, begins a new input, which is compared as a repetition. One equal row is not enough, since two events may be equal.

**Costs.** Each rotation reads up to 3 MiB again. A rewrite that changes every row and its time, or of a file with fewer than three times, cannot be told from new rows.

**Tests.** `RotationTest.aLongerCopyOfTheFileRepeatsItsRows` and `FollowedFileTest.aRewriteOfEveryRowIsABreakIfItRepeatsThreeTimes`.
