# N2552: `nodes check` refused a node with hung syncs once one of its versions had ended

Status: fixed

Found by the operator tester, a model. That node is the one that needs a restart.

**Cause.** Its replica had not learned of the end, and reported frontiers beyond it, which no finished survivor reaches.

**Fix.** A survivor that is durable up to the version's boundary, or the final end of its drain, is current.

**Test.** `UnwritableDiskTest.nodeWhoseSyncsHangIsSafeToStopAfterItsVersionHasEnded`.
