# N242: An export returned a prefix while the live replicas recomputed

Status: fixed

- **Found by** the developer of the fix of [N136](N136-export-from-empty-replica.md), a model. In the simulation, the default end of an export was 6 s of 45 s.
- **Cause.** A restarted replica determined the end of the record as soon as it had any output.
- **Fix.** It does so only once it has processed input that was sent after its restart, or has reached the committed frontier of one of its streams or
  the stored end of the record. `export` and `read_dataframe` wait for that until their timeout.
- **Cost.** If all reachable replicas have restarted and an ingest partition is unreachable, an export needs `--until`.
- **Test.** `LostReplicaRecordTest.recomputingReplicaDoesNotDetermineTheEndOfTheRecord`.
