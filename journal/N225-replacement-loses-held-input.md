# N225: the replacement of a failed query left a gap during a history copy

Status: open

- **Found by** the simulation: `soak 7341804 1 --lifecycle`, 1 of 2,351 seeds.
- **Symptom.** A query failed at 406 s and was replaced at that boundary a minute later. One ingest copy was then deleted, and the other restarted with a full disk. The record has a gap from 406 s to 487 s, and readers get an error.
- **Cause.** Not established. `QueryRecoverer` restarted the new version at 487 s, so an ingest set had refused the input that the failed version held.
- **Fix.** None was tried.
- **Test.** `LifecycleSimulationTest.replacementOfAFailedQueryKeepsItsInputDuringAHistoryCopy`, which runs that seed and is expected to fail.
