# N3043: After a pause, `--max-lag` made the rows of a distant sender late

Status: fixed

Found by a tester of the agent's fixes, a model, with a TLS sender behind a delaying proxy, and SIGSTOP and SIGCONT for the agent.

**Cause.** 45 ms without input counted as a proof that a blocked sender had caught up. A distant one is silent for a round trip before each window or connection of its backlog.

**Fix.** `SenderDelay` adds up the time for which the receiving thread has not polled, since no byte is delayed by more. The clock and the credit of an idle connection need that much idleness, at most 2 s. The delay is at most 30 s, shrinks by a quarter of the running time, and stops counting after 2 s without a row or marker of a backlog ([N3220](N3220-keepalives-hold-the-clock.md)). It applies to pipes too, whose producer may be `ssh`.

**Rejected.** The round trip time from the kernel misses a proxy, and that of the handshake includes the pause. A fixed longer idle time would delay every boundary.

**Costs.** After a stall, the clock continues up to 2 s later. While a backlog arrives, and for at most four times the stall or 2 minutes, only rows and markers advance the boundary, and with fewer connections than `--senders` it moves every 2 s.

With a proxy that passes one window per 200 ms, and a pause of 10 s, 104 of 300 rows were late before the fix, and none after it.

**Tests.** `PausedAgentTest.theClockWaitsForTheBacklogOfADistantSender` and `SenderDelayTest`.
