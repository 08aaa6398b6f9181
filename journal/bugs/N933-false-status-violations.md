# N933: the simulation reported correct states as violations

Status: fixed

| Seeds | Error of the checker | Now | Test |
|---|---|---|---|
| 3023, 10165 | The sources fell silent just before a split healed. `Stall` counted from the start of the split, although their input of the split arrived at healing. | A source supplies input until all that it has sent has had a path. | `StallTest`, which also checks that a report one second later is a violation |
| 10130 | A node's catalog copy was damaged at 11 s, and first read at its restart in a split at 71 s. It had to wait for a majority, but counted as live. | The first restart after damage counts as the loss of the disk. | `ClusterSamplerTest` |
