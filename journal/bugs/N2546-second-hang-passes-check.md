# N2546: `nodes check` counted a survivor whose syncs hung for the second time

Status: fixed

Found by the operator tester, a model, in the fix of N2105. After the "safe" stop, the catalog had no majority.

**Cause.** The test sync passed unfinished if the previous one had been about as slow. That rule admits a slow newcomer to a replica set.

**Fix.** A survivor must complete the sync.

**Cost.** `nodes check` refuses while a survivor's sync takes over 500 ms.

**Test.** `UnwritableDiskTest.earlierHangDoesNotMakeALaterOneCountAsASlowDisk`.
