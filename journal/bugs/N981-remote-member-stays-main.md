# N981: a remote member stayed the main one after healing

Status: fixed

**Found** when `HealingWorkTest` repeated 10 s of output instead of 3 to 6 s, after a change that only moved the simulation's random delays.

**Cause.** After a split, the first member that answers becomes the main one. A reader returned to a home member at once only if it had seen its main
member without a responsive source. A remote member that the sources had reached by the next poll stayed, although it gets live rows only behind
the backlog. The rows came from a substitute, later than those of the other regions, which caused further lanes.

**Fix.** During a search, a remote main member yields to any home member with a responsive source.

**Test.** `HealingWorkTest`, unchanged. With seeds 1 to 6, the worst replica repeated 10.5 s before and 6.0 s after.
