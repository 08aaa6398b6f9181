# N582: The digests of late rows exhausted the heap of every later agent

Status: fixed

The clients tester, a model, found it. After 5,000,000 late rows, no live `ingest` of the table started with a heap of 512 MiB.

**Cause.** Each run loaded all digests as strings.

**Fix.** `DigestSet` keeps them in a mapped temporary file once they exceed 4 MiB.

**Rejected.** Pruning by age: a producer may repeat its input at any time, and an accepted late row would then conflict with the record.

**Cost.** Each late row still takes 37 bytes of disk, and each start reads them all. A run needs up to 43 more per row.

**Tests.** `RepeatedRejectionTest.theEarlierRejectionsNeedNotFitTheHeap`, `DigestSetTest`.
