# N3563: `HeapAccountingTest` read the count of an earlier second

Status: fixed, in the test

- **Found by** CI, once: the stable state had 29.9 MiB instead of over 30.
- **Cause.** From reading: `MemoryGuard` refreshes that count periodically, and the test sampled it right after the last of 16 seconds of input had become stable.
- **Fix.** The test waits for the same size, as it does for every other holder.
