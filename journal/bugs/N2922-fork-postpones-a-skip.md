# N2922: a fork postpones the skip of a late lane

Status: fixed

- **Found by** a developer, a model, in the trace of [N2921](N2921-paused-tree-never-ends.md).
- **Symptom.** Foremost lanes were over 20 s behind, and still read a burst in order, at the priority of live input.
- **Cause.** A lane skips once it has been late for 15 s. Each fork of the foremost lane restarted that period, also one that only continued its output. A node that is late evicts input, which causes such forks.
- **Fix.** Only a fork that skips restarts it.
- **Result.** Single real bursts vary too much to show a gain.
- **Test.** `StepPolicyTest.laneSkipsAfterTheHorizonAlthoughItWasForkedMeanwhile`.
