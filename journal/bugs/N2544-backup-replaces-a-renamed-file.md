# N2544: `backup` replaced an intact file that had since been renamed and damaged

Status: fixed

- **Found by** the operator tester, a model. The restored record had 8 of 1,000 rows.
- **Cause.** The fix of [N2382](N2382-backup-replaces-intact-file.md) compared paths. A file gets another name when it is complete, and the files of two replicas differ.
- **Fix.** `FileVerifier` finds the spans that no intact block covers, and refuses them if the previous backup has any part of them.
- **Cost.** If a file of an output log fails a checksum, the command decodes that log, and its copy in the previous backup if a span is lost.
- **Test.** `FileVerifierTest.damagedBlockNeverReplacesItsIntactCopy`. It replaces a case of `BackupAttemptTest` that required a failure although its node can compute the block again, after which the backup is whole ([N2545](N2545-backup-refuses-a-repaired-copy.md)).
