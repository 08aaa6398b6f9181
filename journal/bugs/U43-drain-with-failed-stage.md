# U43: The drain of a dropped query lasted until `PURGE` if an earlier stage had failed

Status: ruled out; an earlier fix covers it

The [review of checks](../review-of-checks.md) named it in 1e4f5420. The later commit 75894a11 added a test of that case: every replica loses its files during the drain, and the first stage then fails on all of them. The drain ends.

**Test.** `StoppedRecordTest.droppedQueryReleasesItsInputIfAnEarlierStageFails`.
