# N2108: `backup` never tried the healthy replica

Status: fixed

Found by the operator tester, a model. With a full disk on the node of a first replica, `backup` failed at once. With a stalled one, each attempt waited for the same node until the timeout.

**Cause.** Each attempt selected the first usable copy, and a failure to create the hard links was not retried.

**Fix.** A backup counts the failed calls of each node, and prefers the copies on those with the fewest. Any internal error of a node is retried.

**Cost.** A stalled disk delays a backup by 30 s. The blocks of another replica differ, so that backup transfers more. If the only copy is on a full disk, the error comes after `--timeout`.

**Test.** `BackupAttemptTest.nodeThatCannotCaptureItsFilesIsAvoided`.
