# N72: through a paused site, a query waited for a site that it did not read

Status: fixed

**Found by** the history tester, a model.

**Cause.** A paused stream followed the active streams of its region while any of their sources was connected, even if they sent
nothing.

**Fix.** That of N71.

**Test.** `PausedStreamTest.silentNeighbourThatTheQueryExcludesHoldsNothingBack`.
