# N2868: The rows of a topic's gap were in two files

Status: fixed

Found by seed 52023 of `AgentFaultTest`. The agent was killed before its offsets had passed a gap, and a pause then abandoned that hole.

**Cause.** The replay wrote the rows to the abandoned ones, although the file of the gap had them.

**Fix.** A replayed row of an abandoned span goes to the file of the gap with which that span begins, if this machine has passed it. That file adds no row twice.

**Costs.** With `--exit-at-end`, that run has exit code 1, like the one that left the gap.

**Tests.** `KafkaLossTest.theRowsOfAGapThatIsAbandonedBeforeTheirReplayStayInOneFile`.
