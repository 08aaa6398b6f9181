# U20: After a restore, a replacement without `boundary` changed delivered rows

Status: fixed

Known from the manual, and reproduced in the simulation. The new version began at the restored frontier, where subscribers had received rows of the old one.

**Fix.** While the cluster is held, a replacement is refused unless it gives a `boundary`. That holds for a new one too: it would also begin before delivered rows.

**Remains.** `nodes release` is the operator's statement that the lost changes are repeated. A replacement after it begins at the latest input, which is beyond the lost rows once any source has continued.

**Test.** `RestoreTimeTest.replacementDuringTheHoldNeedsItsBoundary`.
