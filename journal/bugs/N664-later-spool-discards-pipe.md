# N664: The absent spool of a further stream discarded what had been read

Status: fixed

The sources tester, a model, found it. The record had 301 of 500 rows.

**Cause.** The command failed between consuming rows and spooling them.

**Fix.** A run that has consumed rows waits for the spool, as it does for a stream's lock.

**Remainder.** A kill during that wait is [N520](N520-joining-stream-unspooled.md). The tester's script stops the waiting agent before the spool returns, so it still loses those rows.

**Rejected.** Failing at the start for any missing spool of the table would stop the agents of unrelated streams.

**Test.** `FailedPipeTest.aRunningAgentWaitsForTheAbsentSpoolOfAFurtherStream`.
