# Certificates for nodes, tokens for clients

## Problem

One token authenticated nodes and clients alike, in plaintext. Whoever could subscribe could also open a Raft session or
report a checkpoint and so trim a log. A cluster was therefore confined to loopback.

## Decisions

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Node identity | The certificate's common name, checked against `cluster.yaml` | Host name verification: nodes share hosts, and behind the emulator all are 127.0.0.1. A shared secret inside TLS: every node's directory would hold every node's credential. |
| Identity through a relay | The relay overwrites the handshake with the identity that it authenticated | Copying frames blindly, as before: the target sees the relay's certificate, so any client could claim to be a node. TLS inside the tunnel: it hides traffic only from a node, which may read every feed and write the catalog anyway. |
| Token storage | SHA-256 hashes in one catalog entry | An entry per token: two concurrent revocations could remove the last admin. Signed tokens: revocation needs the list anyway, and each node would hold the signing key. |
| A node with a stale catalog | A token's text carries its catalog version, and an older node answers `unavailable` | `unauthorized`: clients treat it as final, so one stale node would stop a source that has a valid token. |
| A node with no catalog | It accepts no token | Accepting `admin.token`: erasing a disk would undo its revocation. The cost is up to 1 s of retry delay at a cluster's first start. |
| Authorization | A permission on each service, RPC method and route, nodes-only by default | Checks in handlers: a forgotten check would allow. |
| TLS switch | The scheme of the URLs | A separate key, which could contradict them. |

The choice for relays was later [reversed](tls-through-relays.md).

A cut-off node keeps accepting a revoked token. Refusing all tokens without a catalog majority would break the promise
that a cut-off region keeps alerting.

## Cost of TLS

```sh
./australis bench skywatch --scenario region-split --regions 3 --nodes-per-region 2 --rate 50000 --ramp 0 \
    --warmup 10s --fault-duration 5s --measure-after 4s --queries _00 [--tls]
```

The runs alternated on a 32-thread machine that other work shared. All passed every promise. They are short, so the CPU
figures include JIT compilation, and plaintext has only two runs.

| | TLS | Plaintext |
|---|---|---|
| Healthy CPU, cores | 2.60, 2.63, 2.61 | 2.29, 2.36 |
| Healthy p99 stable latency, ms | 125, 129, 125 | 128, 123 |
| Correction, s | 0.61, 0.84, 0.66 | 0.46, 0.45 |

TLS costs about 12% of CPU here, no visible latency, and 0.15 to 0.4 s after healing, when each connection needs another
round trip and a handshake. `cluster up` leaves it off, since loopback needs no encryption and `curl` would need `ca.crt`.

## Failure: racing handshakes

The dialer starts an attempt every 250 ms until one connects. In plaintext the peer's kernel completes the first, however
slow the peer is. The first TLS version counted an attempt as connected only after its handshake, which needs the peer's
event loop. A slow node so got four handshakes a second from each dialer, all but the oldest abandoned after 1.5 s.

`bench faults --tls --seed 698699 --duration 30s`, starved of CPU at a load average near 100, showed it. After all nine nodes
had restarted, the voters elected no leader in 50 s, and most of their stall traces were in connect and close.

Now the start of a handshake closes the other attempts and holds new ones for 3 s, the time for which a silent plaintext
connection is kept. In simulated time, a handshake of 5 s costs 2 attempts (`SessionAuthenticationTest`). The starved run
was not repeated at equal load, so how much of its stall this explains is not measured.

## Wrong guess in a test

A certificate from another authority did not test the acceptor's chain validation: the dialer never offers a certificate
whose issuer the acceptor has not named. The test now forges one with the right issuer name and another key.
