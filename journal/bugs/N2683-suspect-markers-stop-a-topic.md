# N2683: One suspect marker stopped the boundary of a topic

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. The records' timestamps were 90 s slow, and the pipeline paused for 200 s. It came with the markers of [N2066](N2066-future-row-read-late.md).

**Cause.** Each suspect marker replaced the last, and only a file, pipe or socket confirms one when it is idle.

**Fix.** The next marker confirms a suspect one that is not after it. That depends on the offsets alone, so a replay repeats it.

**Costs.** Two future markers in sequence that are read late advance the boundary, as in earlier releases.

**Tests.** `PartitionReaderTest.markersWhoseRecordTimesAreSlowContinueAfterAPause`.
