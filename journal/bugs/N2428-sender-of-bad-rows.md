# N2428: A sender of skipped rows stopped the boundary of another

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. The query stalled.

**Cause.** With [N2062](N2062-backlog-of-two-senders.md), a connection advanced only by valid rows or by idleness.

**Fix.** The listener records a connection's size whenever the kernel has no more of its bytes. Once the parser has passed that size without a valid row, the connection has reached the latest row of the interval before. One without a valid row also counts as idle once everything that has arrived is parsed.

**Failed attempts.** The second rule alone: at 200 bad rows per second, some chunk is always waiting for the sync of bad rows. Crediting every interval of bad rows was rejected: in a backlog, it would make that sender's later valid rows late.

**Costs.** One more read per connection and pass. A sender whose bad rows arrive faster than they can be stored delays the others by its backlog, as one of valid rows does.

**Tests.** `RowProgressTest`.
