# N76: a new query had every replica on dead nodes

Status: fixed

- **Found by** the recovery tester, a model.
- **Symptom.** With the stream's region and the farthest one down, `CREATE QUERY` succeeded and the query stayed `stalled`.
- **Cause.** Reachability only broke ties, after the input region and the distance had decided. The choice of nodes for further stages had the same order.
- **Fix.** Reachability decides first, after the rule that replicas are in different regions. Regions that the statement lists are kept.
- **Cost.** A query that is created during an outage keeps a placement that can be farther from its input.
- **Test.** `QueryPlacerTest.reachabilityDecidesBeforeInputAndDistance`.
