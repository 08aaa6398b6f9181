# N840: a requested tree lacks earlier input

Status: open

- **Found by** a developer, a model, while designing [lane trees](../lane-trees.md). It is what remains of N202.
- **Symptom.** With a lookback over 15 s, tentative rows lack all input that is more than 7.5 s older than the request. Their label says so.
- **Cause.** A stage that has lost a tree's events, or must omit a producer, can only start from empty state. Without omissions, a tree with a stable root restores the history if the outage lasts.
- **Fix.** Not attempted. A stage could copy the lanes of its peer, and keep its state without a producer if no lookback follows another.
- **Test.** `LaneTreeTest.historyIsKeptWhileBothReplicasOfAStageRestartInALongOutage` is expected to fail.
