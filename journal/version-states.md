# One stored state per query version

**Problem.** The state of a version was derived from the flag `dropped` and the entry kinds `drain`, `record_end` and `repair_streams`, in 30 files.
Each transition wrote two or three entries that had to agree, and each new option of a query changed ten constructor calls.

**Decision.** `QueryEntry` stores a sealed `VersionState`, and `withState` checks each change against the table of transitions. Options are in `QuerySettings`,
with the text of the `WITH` clause, so that an option which only shapes the plan or the placement needs no stored component.

| Option | Verdict |
|---|---|
| Store `Failed` as a state | No. Replicas record their failures concurrently, and a query has failed only while every current replica of a fragment has. An eviction changes that without a transition. |
| Store `Finishing` for a replaced version | No. It would repeat `span.to`. |
| Convert the catalog once, when a file is opened | No. A Raft log of the earlier release has transactions whose conditions name the obsolete keys, and every node must reach the same versions and hashes from them. |
| Convert by one transaction of the leader | Not sufficient. A node that starts in a cut-off region runs from its copy, without a leader. |
| Convert each entry when it is decoded | Chosen: `QueryEntryMigration`. The first write stores the new format. A replayed transaction that changes an obsolete entry discards the cached conversions. |
