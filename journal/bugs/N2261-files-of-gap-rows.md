# N2261: Gap rows were stored twice, and two gaps shared a file

Status: fixed

Found by seed 212 of `AgentFaultTest`'s senders. An agent was killed after it had stored gap rows, but not their boundary, and its successor stored them in another file.

**Cause.** The file was named after the input. Since [U1](U1-seen-loss-leaves-no-gap.md) one input can also have several gaps, and filling one from their common file would fill the others without their missed rows.

**Fix.** The file is named after the start of its gap and its first stream, so a successor continues it, and skips the rows that it has. A successor without a selection that begins with another stream still gets another file.

**Costs.** None.

**Tests.** `UnprovenSpanTest.eachGapOfAnInputHasItsOwnFile`. The kill has no deterministic test.
