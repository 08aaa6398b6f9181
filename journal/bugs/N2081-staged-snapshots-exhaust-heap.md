# N2081: the snapshots of staged queries exhaust the heap in an outage

Status: fixed

- **Found by** the code reviewer, a model, and reproduced by the runtime and stress testers, both models.
- **Symptom.** Three staged queries with 16 MB of state each stopped both nodes of 256 MiB, 7 s after one source fell silent.
- **Cause.** A stage measured a followed lane only after a step. The root, the head's three snapshots and the final states of pending output never step, so they counted as 0. The head reserved memory only for its scans.
- **Fix.** A stage counts every state that it holds, with shared parts once, and reserves memory for each fork or refuses the tree. It also reserves the next snapshot in advance, within the snapshot quota. If it cannot, its `Demand` refuses snapshots, and a head takes one only while the last stage uses its tree and no stage refuses. Counting alone would have discarded whole trees for the sake of snapshots. A head no longer restarts its main tree after discarding it for memory.
- **Cost.** `Demand` has one more flag, in protocol version 6. A tree's first snapshot is one round trip later. Without snapshots, a trailing lane skips input, as in a single fragment.
- **Test.** `LaneMemoryTest.snapshotsOfLaterStagesFitTheHeapWithoutEndingTheirOutput`: 44 MB without the fix, against a limit of 38.
