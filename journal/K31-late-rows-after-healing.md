# K31: live rows are late just after a storm heals

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** On 36 nodes, three 60 s storms at cc10a336 had 158, 319 and 10,643 late rows, the worst after 17 to 32 s.
- **Cause.** Not established. In the simulation, where backlog gets only spare CPU, the latency stayed within the bound at 70 and 90% load. Rows are late there
  only if the correction also slows the live work, as threads that share cores do. The test assumes that.
- **Fix.** Not attempted.
- **Test.** `OverloadLatenessTest.liveOutputMeetsItsBoundDuringACorrection`, which is expected to fail.
