# N41: A restart never filled a hole without rows

Status: fixed

Found by the connectors tester, a model. The query stayed tentative after a kill between live segments and the backlog.

**Cause.** Only rows counted as covered input.

**Fix.** A topic also covers the time from the acknowledged time in its offsets. Markers do not count (N170).

**Tests.** `KafkaInputTest.aRestartFillsAHoleWithoutRows`.
