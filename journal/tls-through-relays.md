# TLS through relays

## Problem

A relay ended one TLS connection and began another. It saw each token and row, and the target believed the name that it wrote into the handshake
([K29](bugs/K29-revoked-credentials.md)).

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Protection in the tunnel | Netty's `SslHandler` on an in-memory channel, with the direct path's contexts and checks | Signed or sealed handshakes: own cryptography, and the later frames stay forgeable. |
| The hop from relay to target | Its own TLS, with the tunnel's inside | Raw TCP: it saves a round trip, but a removed node could relay, and the target could not tell a relayed path. |
| What a client shows its relay | The hash of its token, on a link that can open only tunnels | The token: that is the leak. Nothing: anyone could relay. An HMAC with the hash: every node has the hash, so it proves no more. |
| The extra round trip | The relay holds the ClientHello while it connects | Waiting for its confirmation: one more round trip to the relay. |

## Measurements

Four nodes in four regions with `cluster up --tls --wan ring`, every link set to one round trip, 20 rows/s, and three partial splits between the
source's region and the subscriber's. Each figure is the worst latency of a row in one split, in seconds. The machine had 32 cores and a load
average of 30 to 80.

| Round trip | The cut link leads to | 8c515bd9 | Nested TLS | With standby tunnels for subscribers |
|---|---|---|---|---|
| 100 ms | A stage, which has standby tunnels | 0.65, 0.62, 0.62 | 0.63, 0.59, 0.57 | Not run |
| 250 ms | A stage | 1.18, 1.12, 1.10 | 1.12, 1.11, 1.20 | 1.23, 1.20, 1.17 |
| 100 ms | A subscriber of the only replica | 1.86, 1.86, 1.83 | 2.12, 1.97, 1.94 | Not run |
| 250 ms | A subscriber | 3.64, 3.64, 3.54 | 3.89, 6.89, 7.01 | 1.82, 1.74, 1.71 |

A standby tunnel has finished its handshake before it is needed. A search takes one more round trip, and already missed 3 s on long links. The jump to 7 s
is probably the link's timeout of 3 s, which closes the new tunnel with it; that was not traced. A subscriber now keeps standby tunnels if one failed link can cut off all
of its replicas. One that loses the links to two regions at once still searches.

The direct path has the same handlers as before. One session with 16 KiB messages over loopback, in four alternating runs, moved 43 to 44 MB/s in both
versions, at 6.21, 6.79, 6.51 and 6.51 ns of CPU per byte before, and 5.85, 7.12, 7.54 and 6.45 after.

The simulation has no TLS. The trace of `soak 2 1 --faults PARTIAL_SPLIT,BRIDGED_SPLIT` is unchanged by the nested TLS.
