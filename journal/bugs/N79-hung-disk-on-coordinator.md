# N79: a hung disk on the first voter failed every statement

Status: fixed

- **Found by** the durability tester, a model.
- **Symptom.** `CREATE TABLE` at a healthy voter got 503, "has not received catalog version", while `catalog_available` was true.
- **Cause.** The first voter coordinates scripts, and waited until each version was durable in its own copy of the catalog.
- **Fix.** A coordinator stores nothing, so a committed version suffices. Statements, token changes and node operations wait 1 s for the
  disk, and then continue with the received state. Ingest members and replicas still see only durable versions.
- **Rejected.** Choosing another coordinator: a hung disk shows only after a write, so the first statement would still fail.
- **First attempt.** It left out `CREATE STREAM`, which reads the catalog by itself.
- **Cost.** A statement takes a few seconds during such a fault.
- **Test.** `HungVoterDiskTest`.
