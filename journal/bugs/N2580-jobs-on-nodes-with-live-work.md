# N2580: replay jobs run beside live work although most nodes are idle

Status: fixed

- **Found by** a developer, a model, in the collection logs of the 10-minute storm with seed 630417 on 300 nodes.
- **Symptom.** Over 170 nodes stayed idle during the correction, while jobs ran on ingest members and on the nodes with the later stages of `transient_alert`. Three of the latter
  had 3 to 12 full collections and 4 to 5 s of pauses each, and a home member had 11. Every pause delays the live rows that pass such a node.
- **Cause.** `WorkerDirectory` counted only the replicas of first stages, so a member or a node with 30 later stages looked idle.
- **Fix.** Nodes without a replica or an ingest partition come first. Where there are none, the order is unchanged.
- **Cost.** If the owner's region has no idle node but another has, a job's results cross the WAN.
- **Test.** `ReplayWorkerChoiceTest`. The storm was not repeated with this fix alone, so its gain in late rows is unknown.
