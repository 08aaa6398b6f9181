# N4000: a recovery at 90% load takes two to three times as long in some schedules

Status: open

- **Found by** `OverloadSimulationTest`, with seed 8 and `RESTART`.
- **Symptom.** `soak 8 1 --overload 90 --triggers RESTART` recovers in 295 or 384 s, against a bound of 270 s. Four earlier builds took 119 to 137 s. The output is right.
- **Bisection.** It began with 7afdd4a5, which changes the digests of segments, the default key and the text of a response, and no rule of scheduling. So the schedule probably exposes an older weakness.
- **Cause.** Read from the time series, not traced. From 92 to 161 s, the stable lag of one query stays near 45 s while tentative steps take 8% of the healthy CPU time. Once they stop, the lag falls by 0.3 s per second.
  A correction that neither diverges nor converges seems to suspend no tentative lane.
- **Not tried.** Suspending a late tentative lane while the stable lane of its replica waits for the CPU, by their [wait reasons](../../docs/http.md).
