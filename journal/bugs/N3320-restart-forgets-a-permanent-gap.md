# N3320: A restart forgets that a gap is permanent, which blocks `backup`

Status: open

- **Found by** a tester of the fix of N3300, a model, on real processes, in one run. The code before that fix has it too.
- **Symptom.** Both replicas of a record have a permanent gap, and one is down. After a restart of the other, `backup` fails with "no node that answers has a complete copy". No row is lost.
- **Cause.** `OutputRepairer` has its peer's refusals only in memory, so the gap counts as unresolved damage until the peer refuses again. The first version of N3300's test failed in this state.
- **Not attempted.** Storing the refusals needs a new file format.
- **Test.** `RecomputedRecordTest.permanentGapIsNoUnresolvedDamageAfterARestartWhileThePeerIsDown` is expected to fail, and passes without the restart. An earlier attempt read the status of the wrong version.
