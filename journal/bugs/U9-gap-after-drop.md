# U9: Dropping a replaced query left a permanent gap although its input was retained

Status: fixed

Known from [the fix of N815](../fences.md#the-end-of-a-dropped-version), whose test required the gap. The old version lacked one site's input before its boundary, and the new one, which did not read that site, had output.

**Cause.** A drop ends the old version where its input is complete, so that subscriptions end while the site is down. Nothing looked at that end again.

**Fix.** The voters ask for the frontiers of that version's streams every 3 s. Once all have reached the boundary, the end moves there, and the replicas repair the span as they repair a damaged one.
Subscriptions still end at the gap meanwhile. The input is there, because the [retention counts from the slowest stream](N2005-retention-from-fastest-region.md).

**Not chosen.** Keeping the version running would bring N815 back.

**Remains.** Input that has expired before the repair is created leaves the gap, as when the site's backlog is longer than the retention.

**Tests.** `StatementInOutageTest.gapThatADropHasLeftIsFilledWhenItsInputArrives`. The simulation of the life cycle again refuses such a gap in the finished record unless its input has expired (W10).
