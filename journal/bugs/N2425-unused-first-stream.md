# N2425: A first block of an unused stream voided the proof for the others

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. A pipe that began with the marker of the boundary left gaps.

**Cause.** [N2068](N2068-stream-taken-over.md) took the predecessors from the first streams, and an unused one has none.

**Fix.** They come from the first used streams, unless the input has already had a row before their boundary.

**Costs.** None.

**Tests.** `UnprovenSpanTest.aFirstBlockOfAnUnusedStreamKeepsTheProofOfTheOthers`.
