# N2701: copies of the state for a peer exhaust the heap

Status: fixed

- **Found by** the tester of the heap budget, a model, at 3869f595. 322e186d has it too.
- **Symptom.** Three `LAG` queries had 77 MiB of state on nodes of 256 MiB. One replica restarted with an empty disk, and the other node exited with `OutOfMemoryError` in 4 of 4 runs. No stable row was wrong.
- **Cause.** An empty node asks for all its fragments at once. `ReplicaUpload` forked and encoded each state outside the budget, and kept the encoding until it was sent. `ReplicaDownload` was not counted either.
- **Fix.** Checkpoints, uploads and the loading of downloads take turns in `StateCopyQueue`, in order of request. Before, the same replicas could always win the checkpoints of a slow disk. A large download waits in `download.tmp`. `LAG` and `OVER` also write their checkpoint without two further copies of their rows.
- **Not chosen.** A download that reserves its memory before it asks would wait for the peer's queue while it blocks its own, and two nodes that copy from each other would deadlock. One that refuses the first part wastes the peer's encoding, and can starve.
- **Result.** At 16 Mbit/s, the most after a full collection is 138 and 158 MiB on the peer in two runs, and 133 MiB on the empty node.
- **Cost.** A large checkpoint waits for the transfer of one large state, and the reverse. So a node whose disk hangs in a large checkpoint sends no large state until it continues. A large download is written to disk once more. No format or message has changed.
- **Test.** `StateCopyTest`.
