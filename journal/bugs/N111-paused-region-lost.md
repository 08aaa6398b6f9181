# N111: queries waited for a paused site whose region was down

Status: fixed

**Found by** the history tester, a model. The stable frontier had not moved after 80 s.

**Cause.** Only a primary fills paused streams, and the remote member took over only for a waiting source or `ALTER STREAM`. A
fence did not count either, so a switched-off region with only closed streams made statements fail.

**Fix.** It also takes over for a query that reads a paused stream and no active one of the partition, and for a fence if no
stream is active.

**Cost.** A region that is cut off can lose its members for such a query, although another of its sites is active.

**Tests.** `PausedStreamTest.queryStaysStableAfterThePausedRegionIsSwitchedOff` and
`StreamMembershipTest.switchedOffRegionWithOnlyClosedStreamsBlocksNoFence`.
