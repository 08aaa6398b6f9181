# N3600: After a long downtime of the agent, a producer with a wrong clock stopped a topic's output for hours

Status: fixed

- **Found by** the Kafka tester, a model, on real processes. It is a regression of a fix of [U2](U2-backlogs-after-a-kafka-outage.md), and no release had it. No row was lost.
- **Symptom.** The group's boundary was a day old, and one row per second was 12 hours old. The agent sent no row in 330 s; before that fix, it resumed after 137 s.
- **Cause.** The limit of the wait for a backlog was the boundary's age plus 4 minutes, although Kafka had been up. Each stale row counted as a backlog. A restart only raised the limit.
- **Fix.** Only interruptions in which a request of this run has failed raise the limit above 2 minutes. The agent's downtime, a stall without a failed request and the age of a stream do not.
- **Not built.** Requiring that the age of the rows falls, as that of a backlog does. The producers are not distinguishable, so stale rows of mixed ages would still pass.
- **Costs.** If the agent restarts during or after a long outage, a backlog that needs over 2 minutes is late, as before that fix; U2 lists it. After an observed outage, stale rows can still prolong the wait to its length plus 4 minutes. A restart of the agent lowers that limit to 2 minutes.
- **Tests.** `OutageTrackerTest.theDowntimeOfTheAgentDoesNotRaiseTheLimitOfTheWaitForABacklog` and `aStallOfTheAgentDoesNotRaiseTheLimitOfTheWaitForABacklog`.
