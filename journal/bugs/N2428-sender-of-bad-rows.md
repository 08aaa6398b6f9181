# N2428: A sender of skipped rows stopped the boundary of another

Status: open

Found by the tester of the agent's fixes, a model, on real processes. The query stalled.

**Cause.** With [N2062](N2062-backlog-of-two-senders.md), a connection advanced only by valid rows or by idleness.

**Fix.** One without a valid row also counts as idle once everything that has arrived is parsed.

**Still open.** The tester's script, at 200 bad rows per second, still stalls, probably because some chunk is always waiting for the sync of bad rows. A full fix must keep each connection's size at a proposal until its position has passed it. Crediting every interval of bad rows was rejected: in a backlog, it would make that sender's later valid rows late.

**Costs.** None.

**Tests.** `RowProgressTest`, whose `aConnectionWhoseBadRowsNeverEndHoldsBackNoOther` is expected to fail.
