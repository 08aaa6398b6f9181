# N2502: A delayed `CREATE OR REPLACE QUERY` created a purged query again

Status: fixed

Found by the history tester, a model. The request had a `catalog_version` from before the purge, and got 200 instead of 409.

**Cause.** An absent entry has version 0, so it never counted as changed.

**Fix.** For a replacement of an absent query, the version is that of the entry which records its released name.

**Test.** `DelayedReplacementTest.replacementCreatesAPurgedQueryOnlyIfItsClientKnewOfThePurge`.
