# N176: An idle agent kept a shared spool locked

Status: fixed

Found by the source tester, a model. Another stream's agent waited for it.

**Cause.** A spool stayed open until the agent had taken its held rows.

**Fix.** A spool that lists other streams is closed once its segments are acknowledged. The held rows stay in memory and in the spool.

**Tests.** `AgentRestartTest.anIdleAgentReleasesASharedSpoolAndStillSendsItsRows`.
