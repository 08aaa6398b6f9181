# N2148: 8c515bd9 started on a directory that a later release had run in

Status: fixed

Found by the operator tester, a model, on a node that was neither a voter nor an ingest member. No loss was seen.

**Cause.** An earlier release refuses a directory by the formats of its files. The catalog copy got the present format only at the next change of the catalog.

**Fix.** A node rewrites a copy of an earlier format when it opens it.

**Test.** `CatalogCopyTest.copyOfAnEarlierReleaseIsRewrittenWithoutAChange`.
