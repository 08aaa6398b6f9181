# K37: a 1 s query stayed tentative while a region was paused

Status: fixed

**Found** in the project's docs, and reproduced by a model at round trips of 110 and 140 ms.

**Cause.** The spans of a pause have no origin, so the scan announced each as backlog, and the consumer fetched it. That round
trip exceeded the deadline.

**Fix.** A scan whose unclosed streams are all paused pushes an empty stable segment, once its lookback holds no row.

**Rejected.** Skipping only spans over 1 s, which removed the tentative events of a filter in a trial. It depends on the pace of
event time, and would compute small pieces of real backlog twice.

**Test.** `PausedStreamTest.tightBoundStaysStableWhileAWholeRegionIsPaused`.
