# N1002: A replacement of a reference table cannot be repeated at its boundary

Status: open

**Found** by the [last tester](../final-promise-check.md), a model, on three real nodes. 640 of 5,500 delivered stable rows had other values afterwards.

1. Run `backup`, and 16 s of input later `ingest known known.csv --replace`.
2. Erase all nodes, `restore` them, and repeat the replacement.
3. Release the cluster, and fill the holes. The rows between the backup and the first boundary now come from the new reference rows.

**Cause.** The repetition takes the restored frontier as its boundary. `CREATE OR REPLACE QUERY` has the option `boundary` for this case; `--replace` has none, and neither has `apply`.
A subscriber that was connected throughout ended with an error that names the restore. A new subscriber gets no sign of the change.

**Test.** `RestoredReferenceTableTest.aRepeatedReplacementKeepsTheDeliveredRows` is expected to fail.
