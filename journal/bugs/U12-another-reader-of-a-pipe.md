# U12: Lines that another program reads from an anonymous pipe leave no gap

Status: open

Admitted by the journal, and listed by a review of the caveats, by a model. The test reproduces it with `read` between two agents.

**Cause.** The same pipe counts as a proof of continuity.

**Fix.** None is possible. A pipe has no count of the bytes that have passed it, and an anonymous one reports no events while no agent runs. So the second agent finds the same as after a producer that has not written those lines. Dropping the proof would stop stable output at every restart of a supervised agent. The user's own command line gives the other program the pipe.

**Costs.** None.

**Tests.** `AgentHandoverTest.linesThatAnotherProgramTakesFromThePipeLeaveAGap` is expected to fail.
