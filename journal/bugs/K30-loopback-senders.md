# K30: Any local user can send to a loopback listener

Status: fixed

Known from the project's docs. `ingest --listen` without TLS accepts rows from every user of the machine, and sends them with the
agent's token.

**Cause.** TCP and UDP on loopback do not identify the sender.

**Considered, not built.** Linux lists the owner of a socket in `/proc/net`. A sender that has already closed its socket, as `nc` and
most UDP senders do, may no longer be listed with its owner, so that check would lose valid rows. It would also refuse a pipeline
that runs as another user. A Unix domain socket would be a new interface. A trial on Linux confirmed that the entry of a closed TCP
sender has lost its inode before its connection is accepted. A datagram carries no credentials at all. Without an identity, the listener can
only refuse every plain sender, including the documented `pipeline | nc localhost 9000`.

A second trial used a sender with uid 65534. `/proc/net/tcp` gave that uid while its socket was open or half-closed, and uid 0 with inode 0 once it was closed, before `accept`. So any sender can hide
its owner by closing at once. Accepting unknown owners protects nothing, and refusing them loses the rows of a pipeline that connects once per block.

**Tests.** `ListenCommandTest.aLoopbackSenderWithoutCredentialsIsRefused`, which is expected to fail.

**Closed** by [the redesign](../agent-continuity.md). `--listen unix:PATH` has mode 600, and TCP and UDP need `--allow-unauthenticated`. `ListenCommandTest.tcpAndUdpNeedAnExplicitOption`.
