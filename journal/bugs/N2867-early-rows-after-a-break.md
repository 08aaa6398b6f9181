# N2867: Early rows that a killed agent held after a break were in no file

Status: fixed

Found by seed 52000 of `AgentFaultTest`. A truncated file began with two late rows, and the agent was killed before its first step.

**Cause.** Rows before a stream's boundary at the start of an input may be repeated ones, so they are held until a step compares them. A recovery dropped every held row before that boundary, as one that a step had passed.

**Fix.** After a gap, a run that holds such rows first stores the boundaries that their streams had at its start. A recovery writes the held rows before those, unless their comparison has begun, to `TABLE.rejected.jsonl`, or to the abandoned rows.

**Costs.** The file `start-boundaries.v1.json` in such a spool. After a gap and a kill, held rows that do repeat committed ones go to that file too, like all that cannot be compared.

**Tests.** `AgentHandoverTest.anEarlyRowAfterABreakSurvivesAKill`.
