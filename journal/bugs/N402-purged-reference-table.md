# N402: reference tables of purged queries stay on the heap

Status: fixed

**Found by** a developer, a model, in the heap histograms for [N353](N353-decoded-segment.md). Joining fourteen tables of 1 MB in turn, and purging each query, ended a
node with a heap of 256 MiB.

**Cause.** The process kept a decoded table for as long as the catalog had its encoding. The quota counts only the tables of queries that are not purged.

**Fix.** The shared map holds the table weakly, and each deployed query that reads it holds it strongly.

**Test.** `DataLimitTest.purgedQueriesReleaseTheirReferenceTables`.
