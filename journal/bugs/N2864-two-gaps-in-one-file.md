# N2864: Two gaps of one stream shared a file

Status: fixed

A lead of the tester of the agent's fixes, a model, from reading. The test reproduces it.

**Cause.** A new file began only if all streams' gaps followed the last one, and another stream's gap could last through both.

**Fix.** A gap gets a new file if the current one has an earlier gap of its stream. The stored index decides, so this also holds across restarts.

**Costs.** None.

**Tests.** `GapFilesTest`.
