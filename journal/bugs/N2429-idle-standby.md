# N2429: An idle standby declared the other agent's downtime empty

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. 100 rows were missing without a gap.

**Cause.** [N2068](N2068-stream-taken-over.md) took whoever had extended an input's first streams for its predecessor.

**Fix.** That does not hold if the clock or a socket's markers show that the input was already being read at that boundary.

**Costs.** None.

**Tests.** `UnprovenSpanTest.anIdleStandbyLeavesAGapUpToItsFirstRow`.
