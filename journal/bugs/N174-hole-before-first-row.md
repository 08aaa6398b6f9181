# N174: A hole stayed before a stream's first row

Status: fixed

Found by the source tester, a model. A Kafka agent that was stopped in an outage left queries unstable.

**Cause.** A stream that joined a run was stored as empty only up to the run's first row.

**Fix.** It is stored as empty up to the boundary at which it joins.

**Tests.** `RestoredClusterTest.aStreamThatJoinedARunIsKnownAsEmptyUpToThen`.
