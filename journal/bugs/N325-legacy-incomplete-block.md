# N325: Empty input ended the block in a spool of an earlier release

Status: fixed

Found by the operator tester, a model. The record had 15 of 20 rows.

**Cause.** Such a spool does not note whether its input has markers, and counted as having none.

**Fix.** It counts as having markers.

**Costs.** Empty input keeps the held rows of such a spool also if it had no markers, until further input or `--until`.

**Test.** `UpgradedAgentTest.emptyInputDoesNotEndTheBlockOfAnEarlierRelease`.
