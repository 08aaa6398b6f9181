# N24: the status overstated the stable frontier after a replacement

Status: fixed

The clients tester, a model, found it. After a replacement in an outage, `export` waited for a span that was not stable, and timed out.

**Cause.** The status used only the latest version, whose frontier begins at its boundary.

**Fix.** `RecordFrontier` takes the frontier of the first unfinished version.

**Test.** `RecordCursorTest.stableFrontierIsThatOfTheFirstUnfinishedVersion`.
