# N2068: An agent that took over a stream declared the other agent's downtime empty

Status: fixed

Found by the connectors tester, a model, on real processes. After a failover between two socket agents, 50 rows were missing without a gap.

**Cause.** The start of the whole input served as a proof for a stream that it acquired later.

**Fix.** A stream whose last input is neither this one nor the predecessor of its first streams is covered only from its own first row on, unless that row repeats the stream or the user has named the streams.

**Costs.** A repeated input gets a needless gap for a stream that another input has extended last, if it has no row of that stream before its boundary.

**Tests.** `UnprovenSpanTest.aStreamThatIsTakenOverFromAnotherAgentHasAGapUpToItsFirstRow`.
