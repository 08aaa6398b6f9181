# N30: A late row after a restart lost its segment

Status: fixed

Found by the connectors tester, a model. `--listen --on-error skip` exited with a conflict and lost 90 rows.

**Cause.** A row behind the earlier run's boundary was taken for repeated input.

**Fix.** `RowIntake` rejects it as late if the input is a socket, or begins after the first row of the interrupted run. With
`--on-error fail` the cluster still compares it, and the spool keeps the other rows.

**Tests.** `SpooledRowsTest.aRowBehindTheBoundaryOfAnEarlierRunIsLateOnASocket`,
`SpooledRowsTest.aRowBehindTheBoundaryOfAnEarlierRunIsLateInContinuedInput`.
