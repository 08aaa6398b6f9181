# N3582: a node of the lost cluster kept its replicas

Status: fixed

- **Found by** the tester of the fix of [N3440](N3440-node-of-the-lost-cluster.md), a model.
- **Symptom.** Its replicas were never replaced, and new queries were placed on it.
- **Cause.** `NodeProbe` took a refused ping for a late one, since the link was alive.
- **Fix.** That refusal counts as unreachable.
- **Test.** `LostClusterNodeTest.nodeOfTheLostClusterExchangesNoDataAndIsReportedAsDiverged`.
