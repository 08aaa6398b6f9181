# N3220: After a pause of the agent, keepalives held `--max-lag` for four times the pause

Status: fixed

Found by a tester of the agent's fixes, a model, on real processes. It was a regression of [N3043](N3043-clock-passes-a-distant-sender.md), and in no release. After a pause of 12 s, a blank line or a health check each second held the boundary for 48 s. Timely rows with `--senders 2` and one connection made it lag by up to 4.2 s.

**Cause.** Any byte or connection counted as a sender's backlog, and so prolonged the 2 s of idleness that the clock needed.

**Fix.** Only an accepted row or marker counts that the clock, or the credit of an idle connection, would have made late.

**Costs.** A distant backlog is not waited for if it has no such row or marker for 2 s. Since [N3227](N3227-empty-batches-end-the-wait-for-a-backlog.md), an empty batch of a TLS sender counts too.

**Tests.** `PausedAgentTest.healthChecksAfterAPauseDoNotHoldTheClock`.
