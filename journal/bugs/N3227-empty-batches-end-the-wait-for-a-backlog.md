# N3227: After a pause, a distant sender's rows are late if its backlog has empty batches

Status: open

Found by a tester of the agent's fixes, a model, on real processes. It is the remainder of [N3043](N3043-clock-passes-a-distant-sender.md), and no regression.

**Symptom.** With `--max-lag 3s` and no markers, a TLS sender opens a connection per batch, each after 0.3 s of round trips. Nine of ten batches have only a header. After the agent was stopped for 25 s, all 3 rows of the backlog became bad rows, in 2 of 2 runs. With a row in every batch, none did.

**Cause.** Only a row or marker prolongs the wait for a backlog (`SenderDelay.recordBacklog`), so 2 s of connections without one end it.

**Failed attempt.** The first fix of N3043 counted every byte and connection. Health checks then held the boundary for four times the pause ([N3220](N3220-keepalives-hold-the-clock.md)).

**Workaround.** Send markers.

**Test.** `PausedAgentTest.theClockWaitsForABacklogThatBeginsWithEmptyBatches` is expected to fail.
