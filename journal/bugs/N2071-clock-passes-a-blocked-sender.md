# N2071: `--max-lag` advanced while the agent blocked a sender

Status: fixed

Found by the connectors tester, a model, on real processes. An idle connection delayed all TLS handshakes by 5 s, and a named pipe that was created again was never opened.

**Cause.** The clock took 45 ms without parsed input for idleness, whatever the receiving threads did.

**Fix.** Each source records when it has last asked the kernel for input and got none, and the clock needs such a poll after its reading. One thread now serves all connections without blocking, and a handshake in progress withholds the poll. So does a named pipe whose path has another inode, which is opened once the old one has no writer. A thread per handshake was rejected: it gives no such proof, and lets a sender overtake itself.

**Costs.** All connections are decrypted on one thread. A peer that stops within its handshake delays later connections and the clock by 5 s.

**Tests.** `ListenCommandTest.tlsReadsOnlySendersWithATrustedCertificate` and `UnprovenSpanTest.theClockWaitsForANamedPipeThatIsCreatedAgain`.
