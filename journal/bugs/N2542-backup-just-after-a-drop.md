# N2542: a backup just after `DROP QUERY` restored rows that the record never had

Status: fixed

- **Found by** the operator tester, a model. The lost record had 31 rows, and the restored one 39. 322e186d has it too.
- **Cause.** The end of a dropped record becomes final 3 to 6 s after the statement. Restored replicas cannot tell where they had stopped, so a fence ended the record after all restored input.
- **Fix.** The attempt is repeated while such an end is open. If the cluster itself needs a fence, the restored one is earlier, which gives a prefix, so a split blocks no backup.
- **Cost.** A backup directly after a drop takes those seconds longer.
- **Test.** `BackupAttemptTest.backupJustAfterADropRestoresNoLaterRows`.
