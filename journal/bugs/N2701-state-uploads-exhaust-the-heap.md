# N2701: copies of the state for a peer exhaust the heap

Status: open

- **Found by** the tester of the heap budget, a model, at 3869f595. 322e186d has it too.
- **Symptom.** Three `LAG` queries had 77 MiB of state on nodes of 256 MiB. One replica restarted with an empty disk, and the other node exited with `OutOfMemoryError` in 4 of 4 runs. No stable row was wrong.
- **Cause.** An empty node asks for all its fragments at once. `ReplicaUpload` forks and encodes each state without the budget's account for checkpoints, and keeps the encoding until it is sent. `ReplicaDownload` is not counted either.
- **Fix.** Not attempted. Uploads could take turns in that account, since the peer asks again.
- **Test.** None.
