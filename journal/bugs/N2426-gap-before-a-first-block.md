# N2426: `--until` after a pipe that had ended in its first block declared the time before it empty

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. The command that the error recommends committed 100 s without a gap.

**Cause.** Since [N2065](N2065-end-of-a-pipe-within-a-block.md) that run takes no step, so it stored no gap for [N2069](N2069-unfinished-gap.md) to find.

**Fix.** Every input with a cursor records its gap with its first rows, so a kill in the first block leaves it too.

**Costs.** None.

**Tests.** `UnprovenSpanTest.theEndOfTheFirstBlockOfANewPipeLeavesTheGapBeforeIt`.
