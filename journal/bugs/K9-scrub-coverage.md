# K9: Scrubs were slow, and read the page cache

Status: fixed

**Found by.** Known from the project's journal and docs.

**Symptom.** A pass over an ingest log of 1 TB took a year, and cached pages hid damage of the device.

**Cause.** A fixed rate of 64 KiB per 2 s, and ordinary reads.

**Fix.** `LogScrubber` paces a pass to at most a day. Both scrubs read with `O_DIRECT`. Cost: a log of 1 TB is read at up to 23
MB/s. Output logs keep their rate of up to 22 GB a day. No test makes a device differ from its page cache, which needs privileges.

**Test.** `LongLogTest.scrubReachesTheEndOfALogOfManyBlocksWithinADay`, `DiskRecoveryTest.uncachedPrefetchReadsWhatTheFileHolds`.
