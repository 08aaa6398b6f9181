# N271: A fatal bad row dropped the rows that were read ahead

Status: fixed

Suspected by a model that read the code, and reproduced by the test below. Rows had left the pipe, but were neither spooled nor rejected.

**Cause.** Only the chunk with the bad row was spooled. The reader's queue and buffer were discarded.

**Fix.** The run stops further reads, spools the remaining chunks, and writes all their bad rows to `--rejects` before it fails. A socket's reader
cannot be stopped within a read, so the run takes what arrives until 200 ms pass without a chunk.

**Test.** `AgentHandoverTest.aFatalBadRowKeepsTheRowsThatWereReadAhead`.
