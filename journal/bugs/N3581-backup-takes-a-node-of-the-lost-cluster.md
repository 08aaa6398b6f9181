# N3581: `backup` took the replica of a node of the lost cluster

Status: fixed once the node has reached the catalog leader; the rest is [N3561](N3561-two-histories-with-one-origin.md)

- **Found by** the tester of the fix of [N3441](N3441-replica-of-the-lost-cluster.md), a model. It is no regression.
- **Symptom.** The backup replaced a good one, and its restore had 300 stable rows instead of 200.
- **Cause, fix and test.** Those of [N3580](N3580-client-reads-a-node-of-the-lost-cluster.md). The test covers the refusal of calls, not a backup.
