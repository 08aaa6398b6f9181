# N486: a burst in the windows of several queries stops nodes

Status: fixed

**Found** by the history tester, a model. With no fault and 256 MiB of heap, three queries with a window of 20 or 60 MB each
stopped nodes with `OutOfMemoryError`.

**Cause.** Quotas count state between steps, and not the copies in a step. With 60 MB, several scans forked 30 MB at once.
With 20 MB, heap dumps showed up to three stage steps at once, each with decoded input, state and result, and 57 MB in the tails of `SegmentLog`s.

**Fix.** A step that reads, forks or emits over a quarter of its quota takes the node's one large-output slot. While it waits, it holds
no large stable input. A segment of over 4 MiB is written at once, and is cached only by a soft reference.

**Failed attempt.** Taking the slot only for large state left the case with 20 MB, since a stage's state is empty before its step.

**Cost.** Large steps of one node do not overlap, so a slow one delays the others. Their stable input is decoded twice. Neither was measured.
Segments in transit and the tentative input of waiting steps are still not counted (K23).

**Test.** `PipelineTest.onlyStepsThatCopyLargeInputOrStateNeedLargeOutput`. `NodeMemoryTest.stagesThatReleaseLargeInputWhileWaitingLoseNoRow`
checks the second read, and `FeedTest.largeSegmentsAmongSmallOnesSurviveTrimsAndRecovery` the direct write. In 40 simulated runs with a wait of 3 s, in which a stream
was added or a node killed, all 308 second reads of stages had the row count and missing input of the first.
