# N2545: after a repair, every backup failed while the peer was down

Status: fixed

- **Found by** the operator tester, a model. It was a regression from the fix of N2382.
- **Cause.** A damaged block stays in its file after the repair. The command tested files, not the record.
- **Fix.** A file that fails a checksum is accepted if intact blocks of other files cover its spans.
- **Tests.** `BackupAttemptTest.repairedRecordIsTakenWhileItsPeerIsDown` and `FileVerifierTest.repairedBlockIsNoDamage`.
