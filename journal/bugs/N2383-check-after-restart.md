# N2383: After a restart with idle sources, `nodes check` of a dead node never passed

Status: fixed

Found by the tester of the fixes, a model. No release had it.

**Cause.** The fix of N2340 required a final frontier of the survivor, the rule that [N2109](N2109-backup-after-restart.md) had just replaced in `backup`.

**Fix.** Both use `PlacedFragment.canReplaceSilentReplica`: the survivor has all delivered output, or the input to compute it again. A released version must have reached its recorded end.

**Test.** `NodeOperationsTest.restartedReplicaOfAFirstStageIsASurvivorWithoutNewInput`. The test of N2340 now has a trim limit, without which the erased replica suffices.
