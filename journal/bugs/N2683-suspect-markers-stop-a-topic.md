# N2683: One suspect marker stopped the boundary of a topic

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. The records' timestamps were 90 s slow, and the pipeline paused for 200 s. It came with the markers of [N2066](N2066-future-row-read-late.md).

**Cause.** Each suspect marker replaced the last, and only a file, pipe or socket confirms one when it is idle.

**Fix.** That of [N2822](N2822-suspect-rows-stop-a-topic.md).

**Failed attempt.** The next marker confirmed a suspect one, even if it was suspect itself ([N2821](N2821-two-future-markers.md)).

**Tests.** `PartitionReaderTest.recordsWhoseTimesAreSlowContinueAfterAPause`.
