# N2101: a segment that skips hours blocks the event loops of both replicas

Status: fixed

- **Found by** the stress tester, a model.
- **Symptom.** A `HOP` of 1 s over 6 hours with 20,000 keys and a selective `HAVING` stalled both nodes for 43 s when its source declared 12 hours empty or closed its stream.
- **Cause.** The cost of a step was estimated from its rows alone, so this one ran on the event loop.
- **Fix.** Beyond one second, the estimate grows with the event time of the step, which then gets a thread of its own. Any operator that emits a batch now also ends a cancelled step, so dropping such a query frees that thread.
- **Remaining.** The query itself still computes every window, and has no output meanwhile. If its window takes over a quarter of its quota, other large steps of the node wait for it.
- **Cost.** Steps over sparse backlog run on workers more often.
- **Tests.** `WorkerSlotsTest.stepWithoutRowsThatSkipsHoursNeedsAThreadOfItsOwn` and `PipelineForkTest.cancelledPipelineEmitsNoFurtherWindow`.
