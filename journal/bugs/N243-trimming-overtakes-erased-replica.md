# N243: Input was trimmed that an erased replica still needed

Status: fixed

- **Found by** a model that read the code. In the simulation, both replicas lost their files and could not checkpoint, and 274 s of the record were lost.
- **Cause.** Checkpoint reports were merged by their maximum, so the report from before the loss stayed in force.
- **Fix.** A lower report from the replica itself starts a new epoch, which wins when the ingest members exchange reports. A restarted replica repeats its report
  every 5 s until it is current and has saved a checkpoint.
- **Test.** `LostReplicaRecordTest.inputIsKeptForErasedReplicasThatCannotRecomputeYet`.
