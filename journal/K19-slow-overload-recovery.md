# K19: an overload outlasts its cause

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** On 300 nodes on one machine, `restart-all` recovered in 67 s, with 212,364 late rows. An overload of unknown cause lasted through a 10-minute storm.
- **Cause.** See [overload-on-300-nodes](overload-on-300-nodes.md) and [ten-minute-split](ten-minute-split.md).
- **Fix.** Not attempted.
- **Test.** `OverloadLatenessTest.outputIsStableSoonAfterTheCpuHasReturned`, which is expected to fail.
