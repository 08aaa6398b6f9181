# N3441: a node with its disk from before a restore served the lost cluster's stable rows

Status: fixed for `australis restore`; the rest is [N3561](N3561-two-histories-with-one-origin.md)

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** After a restore and `ABANDON HOLES`, subscribers got 300 rows for a span that had 200. The healthy replica then failed its comparison of digests.
- **Cause and fix.** Those of [N3440](N3440-node-of-the-lost-cluster.md).
- **Test.** `LostClusterNodeTest`.
