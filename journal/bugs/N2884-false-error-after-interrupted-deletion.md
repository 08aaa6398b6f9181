# N2884: a half-deleted ingest copy asked for `FORCE RECOVERY`

Status: fixed

- **Found by** the history tester, a model, once. No row was lost.
- **Symptom.** After a kill during the deletion of a released copy, the next start logged that acknowledged rows may be lost.
- **Cause.** The remaining files look like a damaged copy, and the error was logged before the node knew that it is released.
- **Fix.** It is logged only for a copy that is not released. The lines about single files remain. A marker for the deletion was rejected, since it would be one more way to delete a log.
- **Test.** `InterruptedDeletionTest`.
