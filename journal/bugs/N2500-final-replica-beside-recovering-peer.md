# N2500: `record_reachable` trusted an intact replica while its restarted peer had delivered more

Status: fixed

A tester, a model, saw three statuses after a restart of all nodes whose frontier was 0.2 s behind delivered output. The history tester, a model, then got an `export` that exited with 0 and had 121 of 2,000 rows.

**Cause.** `frontier_final` says that a replica has all that it and its evicted peers have delivered. The status took one such replica as the proof for all, provided that the nodes of the others answered.
But a peer that was ahead loses its unsynced output in a kill, and answers while it computes that again, or before it has opened the replica.

**Fix.** Every replica must be final. One that is not counts like a silent one, so the proof must come from the confirmed input or a recorded end.

**Cost.** While a replica recovers, a status can take up to 2.5 s, and `export` without `--until` waits for it if the input cannot be confirmed.

**Test.** `LaggingRecordTest.intactReplicaDoesNotProveTheEndWhileItsRestartedPeerRecovers`.
