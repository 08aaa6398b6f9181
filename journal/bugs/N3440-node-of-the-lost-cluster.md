# N3440: a node with its disk from before a restore made the restored members delete rows

Status: fixed for `australis restore`; the rest is [N3561](N3561-two-histories-with-one-origin.md)

- **Found by** the tester of the operator's tools, a model. 100 of 300 acknowledged rows were lost.
- **Symptom.** All nodes were restored, and one then started with its former directory. It had seen failovers after the backup. The healthy members deleted their copies.
- **Cause.** Only the catalog compared histories. The ingest members took an entry from any peer if its epoch was higher, and a restore returns to the epochs of the backup. Feeds and checkpoints had no check either.
- **Fix.** A restore commits an `OriginEntry`, and a node's handshake carries it. The acceptor of a link with another origin serves only Raft, catalog reads, relays and a health report without replicas.
  An empty node closes its links when it receives a restored catalog. A node that learns of a leader with another catalog id treats [every caller](N3580-client-reads-a-node-of-the-lost-cluster.md) that way.
- **Rejected.** A check in `IngestService.learnEntry` misses the entries in responses, and the feeds. Raising the epochs makes the returning node delete the only copy of the rows that followed the backup.
- **Costs.** Eight bytes in a handshake, and one more catalog version, in restored clusters only. An erased node of such a cluster connects twice.
- **Test.** `LostClusterNodeTest`.
