# K38: a redo starts again when its replica fails

Status: fixed

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** A standby replica's subscriber waited 300 s.
- **Cause.** The standby copied state only at the end of the redo, or after 300 s. See [one-redo-per-fragment](one-redo-per-fragment.md).
- **Fix.** It copies every 4 s, and stays on standby. It keeps its tentative lane across such a copy, because with a long lookback a new one would first
  have to process the rest of the backlog. That lane's output is not confirmed for one lookback, as after a revision.
- **Failed attempt.** Skipping a copy while the tentative lane ran a step skipped all of them on a busy replica. The copy now waits for the step's end.
- **Cost.** One transfer and one checkpoint of the state every 4 s of a correction. It was not measured on a real cluster.
- **Test.** `RedoFailoverTest`. It replaces a test with the same assertion in an overloaded cluster, whose correction advanced by only 0.6 s per second, so that
  its result depended on the throughput.
