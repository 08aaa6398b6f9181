# K38: a redo starts again when its replica fails

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** A standby replica's subscriber waited 300 s.
- **Cause.** The standby copied state only at the end of the redo, or after 300 s. See [one-redo-per-fragment](../one-redo-per-fragment.md).
- **Fixed part.** It copies every 4 s, and stays on standby. It keeps its tentative lane across such a copy, because with a long lookback a new one would first
  have to process the rest of the backlog. That lane's output is not confirmed for one lookback, as after a revision. `RedoFailoverTest` shows it.
- **Failed attempt.** Skipping a copy while the tentative lane ran a step skipped all of them on a busy replica. The copy now waits for the step's end.
- **Cost.** One transfer and one checkpoint of the state every 4 s of a correction. It was not measured on a real cluster.

## Open part

The fix had replaced the original test with one in an idle cluster. A review by a model found that, and the original still fails.
At 70% utilization it requires over 5 s of stable output in the 10 s after the kill. The standby takes over after 2 s of silence, fetches its
input, and repeats the 2.2 s since its last copy. Stable output so pauses for about 6 s, and then advances by 0.8 s per second, as before the kill.

| Attempt | Stable output in 10 s | Verdict |
|---|---|---|
| None | 2.1 s | |
| Take over after 1 s | 4.4 s | Not enough |
| Copy every second | 4.4 s | Not enough |
| Both | Passes | Not kept. It transfers and checkpoints each state up to four times as often, while live rows are already late ([K31](K31-late-rows-after-healing.md)). That cost was not measured. |
| Every replica redoes | Passes | Not kept. It doubles the work of every correction ([K32](K32-slow-correction.md)). |

Test, expected to fail: `OverloadLatenessTest.correctionContinuesWhereItsReplicaFailed`.

## With replay jobs

A standby now takes over after 1 s of silence, and copies a small state every second ([replay jobs](../replay-jobs.md)). The test still fails. In its trace, a job over 5 s of input
takes 6 to 9 s on the busy cores.

A trace of the steps shows the cause. The results of the failed node's jobs are lost. The standby starts one job for two fragments, of which the other is 9.5 s further behind.
The job reads in time order at 0.6 times real time, so this query's stable output pauses for 22 s.

| Attempt | Pause | Stable output in 10 s | Verdict |
|---|---|---|---|
| None | 22 s | 0 s | |
| Waiting lanes share a job only if their cursors are in the same 2.5 s | 8 s | 1 s | Not kept. Each further job is a pass over the log, and lanes that drifted apart are what made [real storms](../replay-jobs.md) slow. The cost on real nodes was not measured. |

The lane advances by 0.55 s per second even after the pause, so the test's 5 s leave under 1 s for the takeover, which takes 1 s and repeats 1.3 s of input.
