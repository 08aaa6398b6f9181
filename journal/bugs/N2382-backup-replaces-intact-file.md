# N2382: With one replica down, `backup` replaced an intact record by a damaged one

Status: fixed

Found by the tester of the fixes, a model. The restored record had 7,842 of 9,000 rows.

**Cause.** The fix of [U6](U6-backup-copies-damage.md) accepted a damaged output file whenever its replica was selected twice, also if the others were merely silent.

**Fix.** Such a file is accepted only after the command has found damage on every replica, and never in place of intact rows of the previous backup (N2544).

**Test.** `BackupAttemptTest.damagedRecordIsNotTakenWhileASilentReplicaMayHaveIt`. It can also pass because the scrub finds the damage first.
