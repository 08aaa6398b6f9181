# K35: rows are late after restarts and in a one-way split

Status: fixed

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** `bench faults` with the seeds 943099 and 968973 had latencies of up to 4.0 s, against 3 s. On an idle machine, 4 of 18 short runs with new seeds
  had late rows, the worst after 7.9 s. Those that were examined were of queries with several stages, and waited for a one-way split to heal.
- **Cause.** The other side's replica sends until its session times out, and a stage reads its last spans. The local replica's version follows at the deadline, and the
  stage revises with it. `ReplicaOutput` dropped that revision, because it lacks more sites than the stored version, although it alone has the reachable ones.
- **Fix.** Such a revision is published too. The subscriber keeps both versions. It is not stored, so a subscriber that connects later gets only the first.
- **Result.** Both seeds ran three times, beside three new seeds, with `--duration 2m` on 10 idle cores each. Before the fix 3 of 9 runs failed, all in a one-way split.
  With it all 9 passed, with latencies of at most 2.2 s.
- **Restarts.** None of these 18 runs had a late row after `KILL_ALL`. On a saturated machine rows were up to 11.7 s late. That is
  [K19](K19-slow-overload-recovery.md), to which `liveOutputMeetsItsBoundAfterARestartOfAllNodes` now belongs: its demand is 180% of the CPU. A rolling restart was checked only in simulation, on 6 and 36 nodes.
- **Test.** `OneWaySplitTest`. Three of its seven seeds failed without the fix.
