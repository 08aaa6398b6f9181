# K19: an overload outlasts its cause

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** On 300 nodes on one machine, `restart-all` recovered in 67 s, with 212,364 late rows. An overload of unknown cause lasted through a 10-minute storm.
- **Cause.** See [overload-on-300-nodes](overload-on-300-nodes.md) and [ten-minute-split](ten-minute-split.md).
- **Measured.** On 9 nodes with spare cores, no row is late after a restart of all nodes ([K35](K35-late-rows-after-restart.md)). In `soak 8 1 --overload 90`, a restart took 384 s
  to recover, against 349 s, and a stable frontier stood still for 66 s. In a trace of that seed the host was saturated throughout, at first mostly by tentative lanes.
- **Fix.** Not attempted: the stable lanes wait for a core.
- **Test.** Two tests of `OverloadLatenessTest` and three of `OverloadSimulationTest` are expected to fail.
