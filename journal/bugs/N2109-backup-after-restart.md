# N2109: After a restart with idle sources, `backup` failed while a replica was silent

Status: fixed

Found by the operator tester, a model: a rolling restart between two nights, and then a split.

**Cause.** A replica could stand in for a silent one only with a final frontier. An earlier stage regains that only with new input, and a dropped query that has been restored never.

**Fix.** It also suffices that the restored cluster can compute the rest from the replica's checkpoint and the captured input, or that the replica has reached the recorded end of its record.

**Test.** `BackupAttemptTest.restartedReplicaStandsInForASilentOne`. The dropped query was checked only on real processes.
