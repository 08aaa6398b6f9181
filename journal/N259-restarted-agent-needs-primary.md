# N259: an agent that restarts with its region into a split sends nothing

Status: open

**Found by** the storage tester, a model, in an attempt to break the fix of K21. The region's query was stalled until healing, and the record was then exact.

**Cause.** `StreamPump` sends new spans only after a primary has admitted the repeated ones, so that a conflicting input adds nothing. Standbys have no primary. Once they
know of their eviction, they also give no stream status, which `ingest` needs to start.

**Fix.** None was tried. Standbys would have to answer status requests, and the agent would have to send live copies before the admission.

**Test.** `RestartedRegionTest.restartedAgentGetsTheStatusOfItsStreams` shows the second cause, and is expected to fail.
