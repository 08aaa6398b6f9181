# N136: an erased replica made the record look empty

Status: fixed

The clients tester, a model, found it. With one replica dead and the other on a new disk, `export` and `read_dataframe` returned 0 of 1,000
rows.

**Cause.** They took the end of the record from any replica that answered.

**Fix.** The status has `record_reachable`. It is false while only restarted replicas without output answer, and both readers then fail with
`unavailable`. [N242](N242-export-during-recomputation.md) extends this to replicas with some output.

**Test.** `RecordCursorTest.erasedReplicaDoesNotDetermineTheEndOfTheRecord`.
