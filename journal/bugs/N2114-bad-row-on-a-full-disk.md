# N2114: A bad row on a full disk stopped the agent

Status: fixed

Found by the connectors tester, a model, on real processes. It exited despite `--on-error skip`.

**Cause.** The write of bad rows was the only one without a retry.

**Fix.** It is repeated like the others, and skips the lines that an attempt has written.

**Costs.** None.

**Tests.** `AgentHandoverTest.aBadRowWaitsUntilItsFileIsWritable`.
