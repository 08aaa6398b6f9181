# K31: live rows are late just after a storm heals

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** On 36 nodes, three 60 s storms at cc10a336 had 158, 319 and 10,643 late rows, the worst after 17 to 32 s.
- **At 0cb84067.** One run of `bench skywatch --scenario storm --nodes-per-region 3 --warmup 30s --fault-duration 60s --seed 511873` on an idle machine had
  247,928 late and 46,901 inexact rows, the worst after 69 s, and a correction of 71 s. It had no untrue row. In three alternating runs of that command,
  88041cef used 3,858, 3,862 and 3,971 CPU-seconds, and cc10a336 used 4,621 (on a contended host), 3,540 and 3,473.
- **Cause.** Not established. In the simulation, where backlog gets only spare CPU, the latency stayed within the bound at 70 and 90% load. Rows are late there
  only if the correction also slows the live work, as threads that share cores do. The test assumes that.
- **Fix.** Not attempted.
- **Test.** `OverloadLatenessTest.liveOutputMeetsItsBoundDuringACorrection`, which is expected to fail.
