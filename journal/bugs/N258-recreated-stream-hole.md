# N258: a stream that was created again after a restore had a hole that no input filled

Status: fixed

**Found by** the operator tester, a model. All input was sent again, and the queries stayed tentative.

**Cause.** The repeated statement gave the stream an earlier start. The span up to its original start was before the stored boundary, and so counted as lost.

**Fix.** The first run of `ingest` for a stream stores the time before its start as an empty span. Streams that an earlier release began to ingest lack it.

**Test.** `RestoredClusterTest.aStreamThatIsCreatedAgainWithAnEarlierStartHasNoHole`.
