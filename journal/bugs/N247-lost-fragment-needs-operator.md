# N247: A fragment without replicas and with trimmed input waits for an operator

Status: documented

- **Found by** the developer of the fix of N139, a model.
- **Symptom.** All nodes of one fragment are lost after some input was trimmed. The query has no stable output until `nodes remove --force`.
- **Cause.** The silent nodes have the only state and record, and the cluster cannot tell whether they are lost or will return.
- **Failed attempt.** Evicting them after the replacement timeout made the test pass. When the nodes returned instead, the record had lost its first 21 minutes
  (`recordIsCompleteIfAllReplicasReturnLongAfterItsInputWasTrimmed`). Starting a new version beside them is final too: it lacks the
  open windows, so the record would have a permanent gap where waiting loses nothing. Both break the promise of no loss in the run where a replica returns.
- **Test.** `EvictionProofTest.queryWhoseInputIsTrimmedContinuesWithoutAnOperator`, which is expected to fail.

**Closed.** The manual states it as the fault model. Its test now asserts the documented behaviour.
