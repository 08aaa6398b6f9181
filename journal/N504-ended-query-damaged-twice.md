# N504: an ended query whose output is damaged twice gets a gap

Status: open

- **Found by** the simulation: `soak 7510262 1 --lifecycle`, 1 of 120 seeds that lose all replicas.
- **Symptom.** Every output file of a query whose streams are closed is damaged, and then damaged again. Readers get an error at a gap, although all input is retained.
- **Cause.** A guess, not traced: a repair that runs to the end of time never gets a `RecordEndEntry`, so `RecordRecomputer.isLostRepair` does not replace it.
- **Fix.** None was tried.
- **Test.** `LifecycleSimulationTest.endedQueryWhoseOutputIsDamagedTwiceHasNoGap`, which runs that seed and is expected to fail.
