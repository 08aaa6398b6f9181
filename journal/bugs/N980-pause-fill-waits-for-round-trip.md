# N980: the fill of a paused region advanced once per round trip

Status: fixed

**Found** when `PausedStreamTest` failed at 170 ms after 5100c0ab. That commit only removed redundant empty frames, which changed
the simulation's random delays. With seeds 1 to 6, five runs had tentative events, so the test had passed by chance.

**Cause.** A region without an active stream follows the boundaries of the others. Its primary asked again only at the poll after
an answer, and used the answer at that poll. At 170 ms the fill advanced every 200 ms, and was up to 315 ms old before its commit began.

**Fix.** Each poll asks, whether or not an earlier call is pending, and each answer is applied when it arrives.

| Seeds 1 to 6 at 170 ms | Runs with tentative events | Events |
|---|---|---|
| Before | 5 | 276 |
| A call at each poll | 2 | 69 |
| And a fill at each answer | 0 | 0 |

**Test.** `PausedStreamTest.tightBoundStaysStableWhileAWholeRegionIsPaused`, unchanged.
