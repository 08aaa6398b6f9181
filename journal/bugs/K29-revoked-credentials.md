# K29: what a revoked credential can still do

Status: fixed

Known from the project's docs: a node that lacks a revocation accepts the token or the removed node.

## Fixed

- **A revoked admin token could change the catalog.** A request at a cut-off node waits for the leader for some seconds, and was
  committed if the split healed meanwhile. Its holder could so drop a table, remove a node, or create a new admin token for good. The
  token was checked only at admission. Now each change checks it again after reading the leader's version. A node forwards the token's
  hash with a script or reference table, also for HTTP, which changes those two requests.
- **A node whose fsyncs hung never applied a revocation or a removal,** since a version was visible only when durable. It now applies
  both on receipt.

`RevokedTokenTest` shows both; six cases failed before.

- **A voter's certificate could not be revoked.** `init --update --revoke NODE` stores the earliest valid start of that node's certificates in `revocations.v1.json`, which also covers those
  that a renewal has replaced. Both ends of a connection check it. It is a file and not a catalog entry, since the holder of the key may write the catalog. HTTP clients do not read it. `TlsTransportTest` shows it.

## Open

- **A cut-off node accepts a token that was revoked during the split.** No fix keeps answers in a split. Take two runs that differ only
  in that the majority revokes the token after the cut. The cut-off node receives the same messages in both, so it answers alike. Freshness
  requires it to serve the token in the run without the revocation, however long the split lasts. A lease would only choose the length of
  split after which a region stops alerting. The same holds for a removed node, and for a copy that has diverged or comes from an old disk.
  The holder can read, send rows, and pause or close streams there. `RevokedTokenTest.nodeThatIsCutOffRefusesTheToken` is expected to fail.
- **A relay sees tokens and can assert any node's identity.** That needs TLS inside the tunnel, which was not built. It would take no right from a relay, which is a node: any node
  may write the catalog, and so create an admin token ([security](../security.md)), and it sees the token of each client that connects to it.

**Closed.** TLS now runs [inside each tunnel](../tls-through-relays.md), and the HTTP clients read the revocations. The cut-off node is part of the fault model.
