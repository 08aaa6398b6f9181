# N2984: After a conflict, a followed file resumed behind its rejected rows

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. In 2 of 12 trials, the span of 90 new rows was committed as empty.

**Cause.** The run marks its spool as invalid, and only then stores a cursor at the start of the file. It ended between the two, since closing its reader had closed the file.

**Fix.** A run never resumes from the cursor of an invalid spool, and reads the file from its start.

**Costs.** None. The interruption of the reader can still close the file. The run then reports the conflict, and not that error, which made the test fail now and then.

**Tests.** `RotationTest.aFileIsReadAgainAfterAKillAtItsConflict`.
