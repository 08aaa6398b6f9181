# N137: a backup of running nodes hid a partition's history

Status: fixed

- **Found by** the operator tester, a model.
- **Symptom.** If one member's checkpoint was copied after its log, all earlier rows counted as trimmed after the restore.
- **Cause.** The log continued after the checkpoint with no sign of damage, so that member had the longest log and led.
- **Fix.** A checkpoint beyond the intact end of its log counts as damaged, and the log is replayed without it.
- **First attempt.** It marked the copy as unrepaired but kept the checkpoint. The members still ended with the gap.
- **Cost.** The last chunk is read twice at a start. If every copy is inconsistent, the partition waits for `FORCE RECOVERY`.
- **Test.** `InconsistentBackupTest`.
