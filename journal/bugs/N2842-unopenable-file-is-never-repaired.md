# N2842: a record file that could not be opened was never repaired

Status: fixed

- **Found by** the operator tester, a model. The fix of N2720 caused it, and no release has it.
- **Symptom.** `open` of one file failed with EIO. The scrub only warned, `nodes check` let the intact replica be erased, and a subscriber then got 0 of 256 rows.
- **Cause.** Every failure of `open` counted as transient.
- **Fix.** EIO, EBADMSG and EUCLEAN count as damage, and so does a file that another process has deleted. The other errors leave the bytes on the disk, so they never become a gap.
- **Limit.** The JDK gives only the error's text. With translated messages of the C library, the file is not repaired. Calling `strerror` was rejected: its first use opens a library, which fails for good at the limit of descriptors.
- **Tests.** `OpenErrorsTest` and `DiskRecoveryTest.fileThatAnotherProcessHasDeletedIsDamaged`.
