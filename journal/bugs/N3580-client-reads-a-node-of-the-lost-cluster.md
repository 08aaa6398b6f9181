# N3580: a client with `admin.token` still read the record of the lost cluster

Status: fixed once the node has reached the catalog leader; the rest is [N3561](N3561-two-histories-with-one-origin.md)

- **Found by** the tester of the fix of [N3441](N3441-replica-of-the-lost-cluster.md), a model, in 6 of 20 runs. It is no regression.
- **Cause.** Java clients read replicas directly, and the diverged node only refused input and the other tokens.
- **Fix.** A node that learns of a leader with [another, restored catalog](N3583-empty-voters-stop-intact-nodes.md) closes its links, and accepts every later one as foreign. Its clients use other nodes.
- **Cost.** Only the other nodes' `status`, and the node's log and readiness, report its divergence.
- **Test.** `LostClusterNodeTest.nodeOfTheLostClusterExchangesNoDataAndIsReportedAsDiverged`.
