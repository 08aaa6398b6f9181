# N2843: the backup of a cluster that had gone back replaced a later backup

Status: fixed

- **Found by** the operator tester, a model. 322e186d has the same check.
- **Symptom.** A cluster was restored from older copies of its directories, or twice from one older backup. `backup` then exited with 0, and its directory restored 100 of 600 rows.
- **Cause.** Only the catalog's id was compared, which both restores keep. The checks of N2662 and N2663 find gaps within a log, and not one that ends earlier.
- **Fix.** `LineageCheck` requires that the catalog continues the hash chain of the previous backup, and that each ingest log has the term of that backup's last committed entry at its index.
- **Cost.** The manifest has format version 2, with those positions; 322e186d cannot read it. Against a manifest of version 1, only the catalog is compared. After a `FORCE RECOVERY` that has lost entries of the backup, it needs a new directory too.
- **Tests.** `BackupAttemptTest.clusterThatHasGoneBackDoesNotReplaceALaterBackup` and `.clusterThatIsRestoredFromABackupUpdatesIt`, and `ManifestTest`.
