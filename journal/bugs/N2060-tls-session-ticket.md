# N2060: A TLS sender lost the end of its rows at `close()`

Status: fixed

Found by the connectors tester, a model, on real processes. A Python sender that only wrote lost 169,394 of 200,000 rows.

**Cause.** The agent sent a TLS 1.3 session ticket. A kernel that closes a socket with unread bytes resets the connection, and discards its send buffer.

**Fix.** The listener sends nothing after the handshake. Its session timeout exceeds the 7 days that a ticket may last, so the JDK issues none. `jdk.tls.server.newSessionTicketCount` would apply to the whole JVM.

**Costs.** Each connection needs a full handshake.

**Tests.** `ListenCommandTest.tlsReadsOnlySendersWithATrustedCertificate` requires that the sender has no unread byte.
