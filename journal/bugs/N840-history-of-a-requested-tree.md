# N840: a requested tree lacks earlier input

Status: fixed

- **Found by** a developer, a model, while designing [lane trees](../lane-trees.md). It is what remains of N202.
- **Symptom.** With a lookback over 15 s, tentative rows lacked all input that was more than 7.5 s older than the request. Their label said so.
- **Cause.** A stage that has lost a tree's events, or must omit a producer, can only start from empty state. A replica that had restarted stayed without the history until its peer was lost too, so a rolling restart in an outage always lost it.
- **Fix.** A replica of any stage reports the trees that it can no longer join, and their heads start successors at once. A tree that has omitted a fragment for 3 s gets a successor whose empty root is one lookback earlier.
- **Rejected.** Copying the lanes of a peer needs a new state transfer, and the ingest logs already have the history. A stable root without a producer does not exist: the other partitions' stable lanes run on, and later stages would mix rows with and without it.
- **Unbounded lookbacks.** Such a successor reads all versions of a temporal join, and the bounded lookback of the other scans. With sessions, clusters, `THROTTLE`, `LAG` or `ROWS`, it reads all input since the query's start.
  Trimmed input counts as absent, where it used to end the successor.
- **Limit.** Rows lack the history until the successor has read it, and say so. That can outlast the outage if such a query has much retained input.
- **Cost.** In an outage, each restart makes the heads of such a query read the outage again. While a fragment is unreachable, the history is read at the priority of backlog. `Demand` has a further list, within protocol 6.
- **Tests.** `LaneTreeTest.historyIsKeptWhileBothReplicasOfAStageRestartInALongOutage`, `LongLookbackTest.rollingRestartKeepsTheVersions`, and the tests of that class whose names end in `WhileAFragmentIsUnreachable`.
