# N3300: a permanent gap in a record made `backup` fail while a replica was down

Status: fixed

- **Found by** the tester of backups, a model. A regression of the fix of [N3140](N3140-backup-takes-truncated-record-file.md).
- **Cause.** Any gap counted as damage, unless the previous backup had output after it. A gap that ends its version has none. After damage, the backup waits for every other replica, even a silent one.
- **Fix.** A gap without a damaged file makes the backup try only the other replicas that answer. The comparison with the previous backup is unchanged.
- **Rejected.** Accepting every gap that the previous backup lacks too. A file that was written and lost since that backup would be omitted although a running replica has it.
- **Cost.** A status does not tell a permanent gap from a lost file that its node has not noticed. If the other replica is down, the backup names the log and takes it without that file, unless the previous backup has any of its rows.
- **Test.** `BackupAttemptTest.recordWithAPermanentGapIsTakenWhileItsPeerIsDown`.
  Its first version failed in 1 of 4 runs with the fix. It stopped the peer without waiting for its refusal of the repair, and that run's log had none. The backup must wait in that state.
