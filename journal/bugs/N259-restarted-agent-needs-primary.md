# N259: an agent that restarts with its region into a split sends nothing

Status: fixed

**Found by** the storage tester, a model, in an attempt to break the fix of K21. The region's query was stalled until healing, and the record was then exact.

**Cause.** The agent sends new spans only after a primary has admitted the repeated ones, so that a conflicting input adds nothing. Standbys have no primary. Once they
know of their eviction, they also gave no stream status, which `ingest` needs to start.

**Fix.**

| Part | Rule |
|---|---|
| The status | If no member answers, a standby describes the streams. Its frontiers may be old, so statements do not use them, and the members get their whole timeout of 2 s first. |
| Input that resumes | It waits for no admission ([N2117](N2117-restart-in-a-split.md)). |
| A new live input that repeats committed rows | After 1 s without an admission, the agent reads on, and `RowOfferer` sends its new rows only as live copies, which no member logs. They stay held rows of the spool. After the admission they are sent as usual, and after a refusal they are rejected. |

**Rejected.** Admission by a standby: it lacks the spans that were committed after its eviction, and a primary would commit the spooled new spans even after refusing the repeated ones.

**Costs.** An input that contradicts the record gives tentative rows until healing. The offers end once the held rows take an eighth of the heap, and the input then waits in its file, capture or topic.
A stream whose repeated rows end later than those of the first is not offered. Finite files still wait. No format has changed.

**Tests.** `RestartedRegionTest.restartedAgentGetsTheStatusOfItsStreams` and `UncommittedRestartTest.repeatedInputGivesTentativeRowsWithoutAPrimary`. The latter replaces a test that expected an admission without a primary.
