# N3541: The progress report counted rows before they were in the spool

Status: fixed

- **Found by** a fixer of flaky tests, a model, by reading.
- **Symptom.** About ten tests kill an agent once it reports `rows read N`, and expect those rows in its spool. If the report came just after the read, the kill could precede the write. The expected failure of
  [N3161](N3161-interrupted-comparison.md) would then have passed. No row was lost: the next run reads it again from the file or the capture.
- **Cause.** The count rose when the rows were queued for the source's event loop.
- **Fix.** With a spool, it rises when they are durable.
- **Cost.** The count stands still while the spool's syncs hang.

## Races in the tests

- `CommandProcess.sendSignal` returned when `kill` had ended. The threads of the target run on until one of them is scheduled and takes a STOP, so an agent could see a rotation that it was to miss. It now waits until every thread has stopped, or after a KILL until the process has ended.
- The expected failure of [N3227](N3227-empty-batches-end-the-wait-for-a-backlog.md) had a backlog of 4.5 s against a wait of 2 s, which each stall of the agent prolongs. It got one of 15 s, until the fix of that bug made it a normal test.
- The report's `boundary` is the last one sent, which may be uncommitted or refused. `DeclaredStartTest` read the holes after it, and `RotationTest.aFileIsReadAgainAfterAKillAtItsConflict` took it for a commit.
- `AgentHandoverTest.theFirstRowsWaitUntilTheSpoolIsWritable` took the first report for the creation of the spool, which a slow disk can delay beyond it.

**Method.** A preloaded library delayed random calls of `write`, `rename`, `epoll_wait` and `fsync` by up to 0.4 or 1.2 s, in the test's JVM and its processes. That reproduced N3540 and the failure of `RotationTest`. A build that reports every millisecond showed that of `AgentHandoverTest`.
The other races were not seen.
