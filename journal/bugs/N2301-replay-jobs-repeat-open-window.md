# N2301: a backfill never becomes current, because each job reads the open window again

Status: fixed

- **Found by** the history tester, a model.
- **Symptom.** An hourly aggregate with a `start` in the previous hour stayed 24 to 40 s behind, with saturated links. Each job read 3.6 million rows for 20 s of output.
- **Cause.** Only the first job required a backlog as long as a scan's window. Later ones continued while the lane was 3 s behind, and a job returns no state of its scans.
- **Fix.** A lane asks for no further job once its backlog is within the open window of some scan. It reads that window itself, once.
- **Cost.** The last part of such a backlog is not computed in parallel.
- **Test.** `OpenWindowRestartTest.backfillLeavesItsOpenWindowToTheLaneInsteadOfOneJobAfterAnother`.
