# N920: `--resume` of files ends at a differing span after it has recovered held rows

Status: fixed

- **Found by** the reviewer, a model, who repaired a followed file's gap with all of its rotated files.
- **Symptom.** The command exits with the cluster's refusal instead of its summary. In three runs it had sent all other rows. A repetition finishes.
- **Cause**, from reading the code. `SpoolRecovery.deleteFinishedSpools` calls `Source.sync`. Files have no spool directory, so that is a flush, which throws the refusal of a skipped segment.
- **Fix.** After a `CONFLICT`, the recovery continues the flush unless `IngestProgress` counts that refusal as a failure.
- **Test.** `AgentRestartTest.resumeOfADifferingFileFinishesAfterItHasRecoveredHeldRows`.
