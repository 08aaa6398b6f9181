# N2006: A backup that overlapped a statement restored other stable rows

Status: fixed

Found by the operator tester, a model. After the restore, the old SQL of a replaced query computed 7 to 11 stable rows beyond the original boundary.

**Cause.** A backup compared only the catalog before and after its captures. A statement's fence is in the ingest log before its change is in the catalog. The restored primaries
resolved that fence without the statement. `CREATE STREAM`, the replacement of an outdated plan and the end of a drain have the same interval.

**Fix.** A capture names the last fence that each of its partitions has logged, committed or not. The attempt is repeated unless the captured catalog has resolved it.

**Cost.** A statement whose node dies delays a backup by 15 s. If the fence's only partition has no primary either, the backup waits for one.

**Test.** `BackupAttemptTest.backupThatHasTheFenceOfAStatementHasItsCatalogChange`, for a replacement and a new stream.
