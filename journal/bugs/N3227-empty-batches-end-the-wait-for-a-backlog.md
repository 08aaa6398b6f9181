# N3227: After a pause, a distant sender's rows were late if its backlog had empty batches

Status: fixed

Found by a tester of the agent's fixes, a model, on real processes. It is the remainder of [N3043](N3043-clock-passes-a-distant-sender.md), and no regression.

**Symptom.** With `--max-lag 3s` and no markers, a TLS sender opens a connection per batch, each after 0.3 s of round trips. Nine of ten batches have only a header. After the agent was stopped for 25 s, all 3 rows of the backlog became bad rows, in 2 of 2 runs. With a row in every batch, none did.

**Cause.** Only a row or marker prolonged the wait for a backlog (`SenderDelay.recordBacklog`), so 2 s of connections without one ended it.

**Failed attempt.** The first fix of N3043 counted every byte and connection. Health checks then held the boundary for four times the pause ([N3220](N3220-keepalives-hold-the-clock.md)).

**Fix.** A TLS connection that ends without an accepted row or a new marker prolongs the wait too. Only a TLS sender must wait for the agent before each batch, and its certificate tells it from a probe of the port. Blank lines, other sockets and connections with timely rows do not count.

**Costs.** A sender that has caught up looks the same. If it sends an empty batch at least every 2 s, the clock stays for four times the pause, at most 2 minutes, and only rows and markers advance the boundary.

**Rejected.** A shorter limit for empty batches would make the rows of a longer backlog late again.

**Test.** `PausedAgentTest.theClockWaitsForABacklogThatBeginsWithEmptyBatches`.
