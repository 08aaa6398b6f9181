# N842: lane trees exceed the budgets of an overload

Status: open. It is a regression of [lane trees](../lane-trees.md).

- **Found by** `OverloadSimulationTest`.
- **Symptom.** Six of 18 schedules send 1.34 to 1.44 times the healthy WAN bytes per row, against 1.3. Seed 9 recovers in 42.9 s at 70% load, against 40.6 s. At 90% it does not within 386 s, and a heap grows by 2,271 KiB, against 2,048.
  Seed 4 shows N460 and N461 again. The absolute traffic was not compared with that of 8c515bd9.
- **Cause.** Read, not measured: where both replicas of a stage run one tree, each consumer gets every event twice, beside the stable output. While the CPU is short, a tree also takes time from the stable lanes
  until the head finds the correction diverging, which takes 9 s or more.
- **Fix.** The journal entry lists two failed attempts. Taking a tree's events from one replica has not been tried.
- **Test.** `OverloadSimulationTest.clusterFailsOnlyTheChecksOfKnownIssues` expects exactly these failures.
