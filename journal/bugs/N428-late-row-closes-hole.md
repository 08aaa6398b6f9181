# N428: After a restore, a late row declared the rest of a hole empty

Status: fixed

Found by the operator tester, a model. The record had 67 rows instead of 120.

**Cause.** A row in a missing span was never late, and the input then counted as covering everything from that row on.

**Fix.** For a pipe or a followed file, a row is late if its hole ends before the input's first row, or if an earlier run of the same anonymous pipe has passed it. Other input whose
very first row is in a hole still fills it from there: that is the documented way to fill one.

**Test.** `RestoredClusterTest.aLateRowOfLiveInputDoesNotCloseAHole`.
