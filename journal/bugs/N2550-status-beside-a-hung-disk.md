# N2550: `status` misreports a query and the catalog beside a hung disk

Status: open; the node itself now has a `disk_problem`

- **Found by** the operator tester, a model. 322e186d has it too.
- **Symptom.** A query whose subscribers are stable is `tentative`. With one more voter down, the catalog is available although statements get 503.
- **Cause.** `QuerySummary` takes the replica with the latest computed frontiers, and the first by name at a tie. A leader keeps its role while a follower answers without syncing.
- **Fix.** Not attempted for these two. The tester's script was not run again.
- **Test.** None.
