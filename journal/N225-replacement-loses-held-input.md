# N225: the replacement of a failed query left a gap

Status: open

- **Found by** the simulation: `soak 7341804 1 --lifecycle`, 1 of 2,351 seeds.
- **Symptom.** A query failed at 406 s. A minute later, just after a catalog outage, it was replaced at that boundary by SQL with a second input. Within 3 s `QueryRecoverer` restarted the new version at 487 s. Readers get an error at the gap.
- **Cause.** By reading, not confirmed: `QueryReplacer.extendToHeldInput` counts input that a partition still has, although the failed version does not hold it and the trim limit has passed it. It was trimmed next, so the statement should have been refused.
- **Fix.** None was tried.
- **Test.** `LifecycleSimulationTest.replacementOfAFailedQueryLeavesNoGap`, which runs that seed and is expected to fail.
