# N2083: a correction stops both nodes after a tentative lane has failed

Status: fixed

- **Found by** the code reviewer, a model, and reproduced by the runtime tester, a model.
- **Symptom.** The foremost of two tentative lanes exceeded its quota. When the hole was filled, both nodes exited with `fromIndex(1) > toIndex(0)`.
- **Cause.** The trailing lane became the stable one, and the later snapshots of the failed lane remained. `LaneStates.measureMemory` assumes that a snapshot implies a tentative lane.
- **Fix.** Every path that leaves only the stable lane discards all snapshots.
- **Cost.** None.
- **Test.** `StepPolicyTest.snapshotsOfAFailedLaneEndWhenTheLastTentativeLaneIsPromoted`.
