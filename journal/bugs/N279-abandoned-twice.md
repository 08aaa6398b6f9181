# N279: An abandoned row was stored twice

Status: fixed

Found by `AgentFaultTest`, seed 204. The docs named it as an exception.

**Cause.** A recovered segment and the repeated input both had the row, and only lines of earlier runs cancelled a row.

**Fix.** `AbandonedRowFile` counts the rows of each origin, and stores a row as often as the origin that has it most often.

Seed 356 found a variant: a followed file rejected such a row as late. A row in the span of a recovered segment no longer is, unless the read position shows it.

**Test.** `AgentHandoverTest.anAbandonedRowOfARecoveredSegmentAndOfTheInputIsStoredOnce`.
