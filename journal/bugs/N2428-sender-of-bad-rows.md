# N2428: A sender of skipped rows stopped the boundary of another

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. The query stalled.

**Cause.** With [N2062](N2062-backlog-of-two-senders.md), a connection advanced only by valid rows or by idleness.

**Fix.** One without a valid row also counts as idle once everything that has arrived is parsed.

**Costs.** None.

**Tests.** `RowProgressTest`.
