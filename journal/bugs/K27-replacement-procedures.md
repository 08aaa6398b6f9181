# K27: Three operator's procedures did not work after a replacement

Status: fixed

They were known from earlier tests of the project. `ReplacementProceduresTest` has a case for each.

| Symptom | Cause | Fix |
|---|---|---|
| Replacing a dead voter of three deadlocked on `nodes check`. | The other two learned its new host only by a restart, which would leave no majority. | Nodes reload the addresses from `cluster.yaml`. |
| `export --compare` timed out. | It read every version from the nodes of the latest one. | It reads from each node the versions that it has, and compares the nodes of all versions. |
| `DROP TABLE` asked to purge `q@1`, which is no valid name. | The message had the version's name. | It has the query's name. |
