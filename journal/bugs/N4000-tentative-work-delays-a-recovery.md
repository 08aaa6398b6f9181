# N4000: a recovery at 90% load takes two to three times as long in some schedules

Status: open

- **Found by** `OverloadSimulationTest`, with seed 8 and `RESTART`.
- **Symptom.** `soak 8 1 --overload 90 --triggers RESTART` recovers in 295 or 384 s, against a bound of 270 s. Four earlier builds took 119 to 137 s. The output is right.
- **Bisection.** It began with 7afdd4a5, which changes the digests of segments, the default key and the text of a response, and no rule of scheduling. So the schedule probably exposes an older weakness.
- **Traced,** by a log of the heads' trees every 10 s. The late query is a self join. Its tree is suspended from 40 s after the trigger on, and its second stage gains only 0.3 s per second at best.
  From 46 to 161 s it gains nothing, since the four cores are saturated. At about 105 s, the result frontier that the heads of three other queries see falls back by 15 to 20 s, although their subscribers are stable by then.
  Presumably that is each query's second replica. Its demand keeps one timely tree running for another 110 s. Tentative steps take 8% of the healthy CPU time for most of that, while 11% is spare.
- **Ruled out.** Replay jobs: there are 14, and none is lost. Suspending late lanes that wait for the CPU would not help, since the only tree that runs is timely.
- **Not tried.** Ignoring the demand of a last-stage replica while another replica is current. A subscriber that reaches only the late replica would then get no tentative rows.
- **Test.** `OverloadKnownIssuesTest.restartAtNinetyPercentRecoversWithinItsBound` is expected to fail. It has the seed and limits that the case had in `OverloadSimulationTest`.
