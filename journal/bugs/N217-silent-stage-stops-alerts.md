# N217: one silent source stopped the alerts of all others

Status: fixed

- **Found by** the history tester, a model.
- **Symptom.** A staged query vetoed detections by a `HOP` count of an interference stream. When that stream fell silent, 0 of 300 alerts arrived. No release had it.
- **Cause.** A stage without any input emitted nothing. Since the fix of K10, the edge of that gap made its consumer withhold all rows for one lookback.
- **Fix.** The boundaries of the query's other scans, which the stage already follows (N1), start its deadlines. So it closes its windows, and its output has a continuous lineage. The lineage of a step that has had no input for one lookback equals that of a gap.
- **Cost.** Such a stage is `tentative`, not `stalled`, while any scan of its query has input.
- **Test.** `SilentProducerTest`.
