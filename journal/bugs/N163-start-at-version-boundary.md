# N163: a new event stream started at the boundary of a temporal join's versions

Status: fixed

**Found by** the tester of the ingest fixes, a model. The successor of a closed stream started 30 days ahead, and its rows were
refused. The fix of N1 caused it.

**Cause.** With its event streams closed, the join was stable up to the boundary of its versions, and the new stream had to start there.

**Fix.** Versions over a minute ahead of the clock do not limit a new event stream. The join ends instead, as in earlier releases,
and ignores that stream. To keep a join running, create the successor before closing the last stream.

**Test.** `SuccessorStreamTest.versionsDelayTheStartOnlyUpToTheClock`.

That fix made the join ignore the new stream without ending (N808). [Fences](../fences.md) describes what replaced it and its test.
